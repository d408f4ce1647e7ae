# DDL on a partition tree aborts a paused `COPY` (open)

Found by a model that retested the [lock of `COPY`](bug-ddl-aborts-copy-into-partition-root.md).

**Symptom.** The client of an autocommit `COPY` into one partition sends nothing for over 2 s. `CREATE INDEX` on another
partition commits, and the `COPY` gets `40001`.

**Cause.** The lock of the `COPY` has the lifetime of a fence, so `dispatcher.fence_idle_timeout_ms` releases it.

| option (reasoned, not built) | why not |
|---|---|
| Start no timer during a `COPY` | A loader that feeds several partitions from one thread would hang. Its second `COPY` waits for the DDL, which waits for the first. No deadlock search sees the client, and only the timer ends that cycle. |
| A longer timer | It moves the limit, and every load of the tree stalls for as long. Operators can already raise the setting. |
| Certify DDL by partition | It needs a proof for each command that it reads no other partition. |

**Test.** `guards_ddl_aborts_paused_copy.py`, an expected failure.

A model that retested 5d033217 found that other DDL after a change of table options also aborts a continuous `COPY`. No fix was attempted.
`guards_table_options_with_other_ddl_abort_copy.py` is an expected failure.

A plain `DROP INDEX` names no table, so it waits for no `COPY`, even if that has its lock. No fix was attempted.
`guards_drop_index_aborts_copy.py` is an expected failure.
