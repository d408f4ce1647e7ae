# A row lock in a nested view or an uncommitted routine does not go home

[Reasoned](locks-with-wrong-analysis.md) by one model, and reproduced by another.

| | |
|---|---|
| Symptom | At snapshot isolation, a transaction that has started away from the home gets a row that is locked there. It uses a function or view that it has created, or a cursor on a view whose plain `FOR UPDATE` is in another view or a function. No seat was sold twice. |
| Not affected | `READ COMMITTED`, and a query or `EXECUTE` of such a nested view. A `LOCK TABLE` in a routine behaves alike whether the routine is committed or not: it waits only at `READ COMMITTED`. |
| Cause | A probe knows only committed definitions, and finds a waiting clause only in an object that the statement names. |
| Failed attempt | A prototype followed all names, and treated DDL whose body has `NOWAIT` or `SKIP LOCKED` as a lock. The script passed. But after `SELECT now()` the transaction cannot move, so the cursor and the mere `CREATE FUNCTION` got `40001` although nobody held the row. It was discarded. |
| Test | `isolation_indirect_row_lock_stays_away_from_home.py`, an expected failure |

**Fixed** under the lease. `CodeIndex` follows every locking clause and `LOCK TABLE` through all names, as the failed attempt did. A
transaction that cannot move now gets an unused home handed over instead of `40001`.
