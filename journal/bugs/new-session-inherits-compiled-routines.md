# A new session ran routines that were compiled before a migration

Found by a model that tested the clients. After `ALTER COLUMN TYPE`, a routine with a `%TYPE` variable stored 10 for
10.49, although every client had reconnected. After a new table hid another on the search path, routines still used the
old table, and sold a seat twice.

PL/pgSQL resolves declarations and the types of a trigger's fields once for each backend, and a new table invalidates no
plan. On one server that state ends with the session. Pooled backends kept it.

If the schema has any user routine, the end of each schema change now retires all backends of the replica, as a change of
roles already did. A borrowed backend finishes its transaction, and a pinned one stays with its session.

| option | verdict |
|---|---|
| The schema epoch in the owner of the plans | `DISCARD PLANS` keeps declared types. Not built. |
| Retire only after a change that is not confined | Both triggers change only relations. Not built. |
| Retire only backends whose client statements can have run code | Analyses and index builds borrow backends too, so each borrower would need its own proof. Not built. |

The cost is new backends with cold caches after each schema change. A `CREATE TABLE` and an `INSERT` that calls a routine
took 378 ms together, against 245 ms in c02c6b92 (two replicas, mean of 40, one run each on three cores that ran other tests).

The tests are
`resolvesDeclaredTypesAgainAfterASchemaChange` and `plansARoutineAgainAfterANewTableHidesAnother` in `BackendIsolationTest`.
The first passed without the fix until it ran the routine on another backend than the `ALTER TABLE`.

In single runs of its retest, `pg_restore` with routines took 20.8 s instead of 12.8 s.
