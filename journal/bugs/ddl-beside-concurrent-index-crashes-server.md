# DDL beside a concurrent index build made PostgreSQL panic

Found by a model that searched for the cause of "could not open relation with OID". One session repeated `CREATE INDEX CONCURRENTLY`,
and another ran other DDL on that table. The build got `42P01`, `42601` or `55000`. Within about a minute, the applier's `COMMIT` ended in
`PANIC: cannot abort transaction N, it was already committed`.

**The panic.** The report blamed a race of locks. With `log_min_messages = error`, the log showed another cause:
`trying to drop stats entry already dropped`. PostgreSQL drops a relation's statistics after the commit, where an error is fatal. A
dropped entry stays while backends refer to it. A build that starts again gives its index the same reserved id, and so does
`REINDEX CONCURRENTLY`. So one id is dropped twice.

My first forced test, two `REINDEX CONCURRENTLY` beside an idle reader, passed on the old code: a drop first resets a dropped entry. It does
not if its backend still has unflushed counts of the old index. So the applier must write through the index, and drop its successor
within a second. `UPDATE`, `REINDEX CONCURRENTLY` and `DROP INDEX` in a row do that, without any concurrent DDL.

| defect | fix |
|---|---|
| An id was reused with a dropped statistics entry. | `renumber_index` reads one page of the index, which resets the entry. The applier flushes its counts when a change is abandoned, because it can be the backend that renumbers. |
| `renumber_index` formatted the index's name before it waited for the table. | It checks the index after the lock. If the table itself was dropped or renamed, the attempt is repeated. |
| `drop_pending_indexes` formatted an id from its snapshot, and ignored the syntax error after a renumbering. By reasoning, it could also drop an index that `REINDEX CONCURRENTLY` had just made the real one. | It drops the name that the snapshot has, and fails with `40001` if the index has survived under another. |
| A change whose commit had lost its index five times reported the internal `55000`. | It gets `40001`. |
| The applier changes the catalog row of a table without its lock, when it publishes or withdraws an index. A client's DDL or a `REINDEX` got `XX000 tuple concurrently updated`, 3 times in 2 minutes. | That error now aborts the transaction with `40001`, or starts the build again. |
| A rewrite beside `REINDEX CONCURRENTLY` got `0A000` or `XX000`, 8 times in 24 for the model that retested the fix. By reasoning, it makes the unfinished index valid, and the trial drops it. | If the build of a concurrent `REINDEX` has ended during the transaction, a refusal by the trial or an internal error of DDL becomes `40001`. |
| A step or the commit of a change used an index that was dropped or renumbered after its snapshot, and got `42P01` or `XX000`. | The change starts again. |

The last three rows classify errors, and do not prevent the races. Nothing is committed in any of them.

**Cost.** One page read for each renumbered index. `pg_statio_user_indexes` counts it.

**Test.** `schema_changes/test_ddl_beside_concurrent_index_crashes_server.py` and `test_type_change_beside_reindex_is_refused.py`
