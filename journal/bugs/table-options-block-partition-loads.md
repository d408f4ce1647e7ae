# Setting a partition's options blocked all loads of its tree

Found by a model that retested the [lock of `COPY`](ddl-aborts-copy-into-partition-root.md), which caused it.

**Symptom.** During a `COPY` into one partition, `ALTER TABLE ... SET (autovacuum_vacuum_scale_factor = 0.01)` on a second
waited, and a `COPY` into a third got `55P03`.

**Cause.** All fenced DDL except `ATTACH PARTITION` waited for running loads while it held the admission lock, even if it aborts no writer.

**Fix.** `FenceRequest.Purpose.MAINTENANCE_OPTIONS` marks an `ALTER TABLE` that only sets options, statistics targets or the
clustered index. It takes neither of those two locks, and keeps its fence and the tree's lock. A request that mixes it
with other fenced statements still waits.

**Cost.** None is known.

**Tests.** `PartitionLoadTest.changesMaintenanceOptionsDuringCopy` and `FenceRequestTest`.
