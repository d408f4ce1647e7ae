# Concurrent `ANALYZE` gave `40001` at `READ COMMITTED`

Found by CI.

| | |
|---|---|
| Symptom | Transactions that wrote rows and ran `ANALYZE` of one table got `40001` for `lazyrep_internal.maintenance`. |
| Cause | The key of a `SHARE UPDATE EXCLUSIVE` lock was certified from the transaction's first statement, although the server had ordered the holders. A replay probably hid that, until holders of locks were no longer replayed. |
| Fix | A transaction at that level which commits in place records the key without a check. Its table is leased, so the native lock has decided. |
| Cost | None. |
| Test | `CommitInPlaceTest.concurrentWritersAtReadCommittedAllCommit` |
