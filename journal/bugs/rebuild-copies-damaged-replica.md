# A rebuild copied a damaged replica, and the two outvoted the intact one

Found by a model that tested the operator's tools.

**Symptom.** A page of replica-1 was zeroed, and a new replica copied it. `verify` counted two against one and deleted
replica-2. All three then had 852 of 1,000 acknowledged rows.

**Cause.** Only base backups compared their source with a second replica. The vote took every replica for independent.

**Fix.** Backups and rebuilds share `ImageVerifier`. Without two peers in service, `SourceSelector` chooses the checked
backup and the log, which makes the new replica independent of the remaining one.

**Not covered.** If that replay fails, or no certifier has a backup, the only peer in service is copied unchecked, with
a warning. A failure to apply a version now prevents that: see `failed-replay-copies-damaged-replica.md`.

A model that retested the fix showed that such a copy outvoted an intact replica that was stopped meanwhile. So it is
now taken only if every other replica is being rebuilt too. The cost is availability: the rebuild waits until an absent
replica returns or is removed. `operator_unchecked_copy_outvotes_intact_replica.py` shows it. A first attempt waited
only for an answer, and failed, because a starting replica answers before it serves.

**Cost (reasoned).** A rebuild from a peer reads all tables on two replicas after the copy. With two replicas, it
replays the log since the last backup instead, by default up to half the size of the data.

**Tests.** `operator_rebuild_copies_damaged_replica.py`, which failed before, and `SourceSelectorTest`.
`AttachedServerTest` now has three replicas, so that its rebuild still copies a peer.
