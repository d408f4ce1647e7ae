# The notifications of the extension tcn were dropped

Found by a model that tested SQL. A trigger with `triggered_change_notification` ran, and no listener received anything.

**Cause.** The C function queues its notification in the backend, without the replaced `pg_notify`.

**Fix.** `tcn.sql` gives the function a PL/pgSQL body that builds the same payload and calls `pg_notify`. It does so
after `CREATE EXTENSION`, also in the applier, and at each start. No attempt failed.

**Cost** (reasoned, not measured). That trigger converts its whole row to text, and reads the catalog.

**Tests.** `PostgresSessionTest.deliversTheNotificationsOfTcnFromEveryReplica`, whose payloads were compared with those
of PostgreSQL 15, and `sql_extension_notification_dropped.py`.
