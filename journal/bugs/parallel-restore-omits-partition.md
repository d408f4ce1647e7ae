# `pg_restore --jobs` left partitions empty

Found by a model that tested client programs.

**Symptom.** With three partitioned tables and six jobs, one or two partitions had no rows, and `pg_restore` reported 40001
for their `COMMIT`.

**Cause.** A worker loads a table with `BEGIN`, `TRUNCATE ONLY`, `COPY` and `COMMIT`, which nobody can retry. Meanwhile others
create the indexes and constraints of the partitions that are complete. Such DDL conflicts with every writer of the tree, but
took only the fence of the table that it named, so it did not wait for the load. The truncations of two tables that inherit from
one parent conflicted in the same way.

**Fix.** DDL and `TRUNCATE` on a member of a tree first take the tree's lock, which truncations of partitions share. It delays
no ordinary writer. A transaction that already holds a fence takes none, because that could form a deadlock.

**Rejected.** The fence of the root would stop the writers of all partitions during each load. Certifying DDL by partition would
need a proof for each command that it reads no other partition.

**Not covered.** A `COPY` without `TRUNCATE`, as for a dump with `--load-via-partition-root`, needed [another fix](ddl-aborts-copy-into-partition-root.md).

**Retest.** Another model found that `ATTACH PARTITION`, and `TRUNCATE` in a `DO` block, now wait for the load of another partition. The block now
shares the lock (`FenceRequest.Purpose`). The wait of `ATTACH PARTITION` is open (`guards_attach_waits_for_partition_load.py`): it must
wait for the load of a default partition, and `TablesResolved` does not tell whether there is one. The fix stays, because a restore that omits rows is worse.

**Cost.** One more request to the certifiers for such a statement. DDL on two members of a tree runs in turn; before, one was
aborted and retried. `TablesResolved` has a new field, and `LockName` a new member.

**Test.** `PartitionLoadTest`.
