# `pg_dump --jobs` exited with 0 and omitted rows

Found by a model that tested the operator's tools. The dump ran away from the home, while a migration replaced a table or a column in
several transactions. The archive had no row of that table, or only NULL in that column.

**Cause.** The dump's leader locks all tables and then stays idle. The applier aborted it, which it never noticed. Its workers
continued on the imported snapshot, with the new catalog.

**Fix.** `pg_export_snapshot` tells the agent of its call (`SnapshotExports`). If the exporter ends without a commit and the replica then
applies a schema change, every importer gets `40001` instead of further rows.

| option | verdict |
|---|---|
| Abort the importers when the applier aborts the exporter | It misses the other ends that the client does not notice: the age limit, an eviction, and an abort by the dispatcher. |
| Refuse each table that was redefined after the snapshot | `COPY` has no analysis and streams, so any DDL would fail every dump and every initial copy of a subscriber. |
| Give each importer the exporter's locks | Tables times jobs entries in the lock table, and it misses later locks. |
| **Any schema change after any abort of the exporter** | Chosen. While the exporter lives, its locks protect the importers as on one server. |

**Cost (reasoned).** A parallel dump away from the home now also fails for harmless DDL on a dumped table, such as `ADD COLUMN`. The agent
cannot tell the client's own `ROLLBACK` from other aborts, so that counts too. The snapshot of a replication slot has no locks on one
server either, and is not affected.

**Test.** `imports/test_parallel_dump_omits_rows.py`
