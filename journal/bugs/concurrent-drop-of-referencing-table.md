# Concurrent drops of tables with `regclass` columns gave 42601 or 42P01

Found by a model that tested the assignment of object ids with concurrent DDL.

**Cause.** After a `DROP`, `check_dropped_references` locks each table that stores references. It lists them from its
snapshot, so it also named one that another transaction had since dropped.

**Fix.** It skips such a table, whose rows are gone. A rename while it waits for the lock gives `40001`.

**Cost.** Reasoned: one subtransaction for each of these tables.

**Test.** `ObjectIdTest.dropsTableAfterConcurrentDropOfOneThatStoresIds`. The rename has none.
