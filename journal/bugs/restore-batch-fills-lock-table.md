# A restore failed with a full lock table

Found by a model that tested the operator's tools.

**Symptom.** `restore` exited with `out of shared memory` (53200) for a log of acknowledged commits, each of which truncated
another table.

**Cause.** The applier runs up to 2,000 writesets in one transaction, which holds the locks of all their tables, indexes and
TOAST tables. A replica recovered by restarting its server and then applying one writeset at a time. A restore had no such step.

**Fix.** If a batch still fills the lock table after `LockTableRecovery`, the applier rolls back and applies each of its
writesets alone. So a replica needs no restart either.

**Rejected.** A limit on the tables of a batch: a writeset names only the root of a partitioned table, and no indexes.

**Not covered.** One writeset that needs more locks than the staging server has. That takes a source with a larger lock table,
which a higher `postgres.max_connections` of the new cluster makes up for.

**Cost.** The failed attempts of such a batch.

**Test.** `EngineFailureTest.appliesABatchWhoseLocksExceedTheLockTable`.
