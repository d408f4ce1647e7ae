# `pg_restore --jobs` failed for a dump with `--load-via-partition-root`

Found by a model that read the [fix for ordinary dumps](parallel-restore-omits-partition.md), and reproduced by another.

**Symptom.** With three partitioned tables and six jobs, both of two restores reported `40001` and loaded 2,997 of 600,000 rows.

**Cause.** Such a dump is loaded by `COPY` without `TRUNCATE`, which took no lock. The index of a complete partition
conflicts with every writer of the tree, and so aborted it.

**Fix.** An autocommit `COPY FROM` into a member of a tree takes a shared lock. DDL on that tree takes it exclusively if it
starts its transaction, except for `ATTACH PARTITION`. Both restores then loaded all rows.

| alternative (reasoned) | why not |
|---|---|
| One lock | The lock table has no queue, so overlapping loads would starve the DDL. It first takes an admission lock, which a `COPY` needs briefly. |
| The tree's existing lock | `ATTACH PARTITION` would wait for every `COPY`. |
| Also in a started transaction | It can hold a row lock that the other side waits for, and nothing detects that deadlock. Such DDL still aborts the `COPY`. |

**Cost (reasoned).** Each autocommit `COPY FROM` needs one more barrier and a lookup on a replica, and for a tree four requests to the certifiers.
DDL on a tree waits for running loads, and later loads wait for it. The locks are `TableTree` names, so no message changes.

**Test.** `PartitionLoadTest`.
