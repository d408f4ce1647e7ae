# The catalog reload waited for a table lock without end

Found by a model that tested the guards. With a function whose SQL-standard body reads a table, unrelated DDL during a
large reload of that table stopped the apply on all replicas. An idle `LOCK TABLE` stopped one. `status` said `ok`.

After a schema change, the agent reads function bodies on its catalog connection, and `pg_get_function_sqlbody` locks
their tables. `BlockerResolver` watched only the applier's connections. It now watches this one during the reload.
A start of the engine reads the same bodies, so large transactions are resumed only after it. A replica whose apply makes
no progress is [no longer up](replica-without-certifiers.md).

The cost is that the holder of such a lock gets `40001` (reasoned). The tests are
`guards_reload_with_ddl_hangs_cluster.py` and `guards_idle_table_lock_stops_apply.py`. The wait at the start has none.
