# A zeroed page of one replica removed its rows from all replicas and the backup

Found by a model that tested the operator's tools.

**Symptom.** A zeroed table page reads as empty, so an `INSERT` of one of its keys committed on the damaged replica. The
intact replicas failed at it with 23505, failed again in the replay, and copied the damaged one. All then had 408 of 500
rows, `verify` exited with 0, and a new base backup stored the loss.

**Cause.** `SourceSelector` took a failed replay as evidence against the log, and used the only serving peer unchecked.
It is equally evidence against that peer, and no replica can tell which is right.

**Fix.** A replica that is blocked at a version copies a peer only with a witness, or after the operator's
`accept-version`, which raises the existing counter of unreplayable versions. Otherwise it replays once and then stays at
"cannot apply version", where `skip-version --without` works. A replay into an empty database keeps the old data, because
the log may turn out to be truncated.

**Rejected.** An exception for a replica without data of its own would have kept an automatic recovery. Its copy also
forces the base backup that replaces the last intact data.

**Not covered.** The damaged replica serves until the operator stops it, as it does before any comparison.

**Cost.** Availability: a log that a defect has made unreplayable now needs a command if only one replica serves.

**Tests.** `durability_zeroed_table_page_spreads.py` failed before the fix. `SourceSelectorTest` covers the selection.
`RebuildTest` and `operator_backup_unrestorable_after_rebuild.py` expected the automatic copy. They now accept the version
first, and keep all their assertions.

**Retest.** Another model found that two blocked replicas each waited for the other as a witness after `accept-version`, and replayed
the log until their rebuilds overlapped. An accepted peer now needs no absent witness
(`SourceSelectorTest.copiesAnAcceptedPeerWhileAnotherReplicaIsBlocked`).
