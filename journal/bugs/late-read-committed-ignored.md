# A request for READ COMMITTED after the first query had no effect

Found by a model that tested the import. It succeeded, and later statements still read the old snapshot.

**Cause.** `TransactionControl.setIsolation` refused only a change to the stronger level.

**Fix.** Any change of level after a query gets 25001, as on PostgreSQL. The embedded engine has one level, and still
accepts it. No attempt failed.

A model that retested it found that `set_config` returned the unchanged level instead of 25001. The server now
checks that call (`clients_dispatcher_misses_local_set_config.py`).

**Cost** (reasoned, not measured). None.

**Tests.** `PostgresSessionTest.refusesAnotherIsolationLevelAfterTheFirstQuery`.
