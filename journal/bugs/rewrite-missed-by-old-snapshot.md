# An old snapshot read a table that was truncated after it

Found by a model that tested the core, in two forms. PostgreSQL shows such a table as empty, or with its frozen new rows,
so the transaction must be aborted.

| how it showed | cause | fix |
|---|---|---|
| A report counted the rows of a later load, once that table was attached as a partition. | `RewriteHistory` knew the table by its root name at the time of the rewrite. | Each schema change passes the version on to the new root name. |
| A deferred trigger with an exception handler saw a reloaded table as empty, and its transaction committed. | `SnapshotCheck` covered only statements, and the handler had released the lock by which certification would notice. | If routines can release locks, deferred triggers count as reading every table. |

Such a commit now gets `40001` after the rewrite of any table (reasoned). The tests are
`isolation_attached_load_visible_to_old_snapshot.py` and `isolation_deferred_trigger_reads_truncated_table.py`.
