# A rebuild copied a damaged replica, and the two outvoted the intact one

Found by a model that tested the operator's tools.

**Symptom.** A page of replica-1 was zeroed, and a new replica copied it. `verify` counted two against one and deleted
replica-2. All three then had 852 of 1,000 acknowledged rows.

**Cause.** Only base backups compared their source with a second replica. The vote took every replica for independent.

**Fix.** Backups and rebuilds share `ImageVerifier`. Without two peers in service, `SourceSelector` chooses the checked
backup and the log, which makes the new replica independent of the remaining one.

**Not covered.** If that replay fails, or no certifier has a backup, the only peer in service is copied unchecked, with
a warning. Such a copy still votes. Outvoting an intact replica then takes unusable certifier data, silent damage of
that peer, and the intact replica's absence during the rebuild.

**Cost (reasoned).** A rebuild from a peer reads all tables on two replicas after the copy. With two replicas, it
replays the log since the last backup instead, by default up to half the size of the data.

**Tests.** `operator_rebuild_copies_damaged_replica.py`, which failed before, and `SourceSelectorTest`.
`AttachedServerTest` now has three replicas, so that its rebuild still copies a peer.
