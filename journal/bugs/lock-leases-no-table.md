# Three kinds of locks leased no table

**Symptom.** At snapshot isolation, these locks did not wait for a holder on another replica, and could return a locked row. One
commit then got `40001`.

| lock | cause | fix |
|---|---|---|
| A waiting row lock in a trigger | `CodeIndex` has all triggers under one name, so one such trigger would have sent every writer home. It therefore ignored them. | `FootprintIndex` knows which triggers a statement reaches, and now also whether they lock. Without a prediction, any locking trigger in the schema counts. |
| A row lock in a table with over 3,000 commits per second | It was exempt, to keep the table's writers on all replicas. | It takes a brief lease, as at `READ COMMITTED`. Only a lease for conflicts still spares a busy table. |
| `LOCK TABLE` in an uncommitted or temporary routine; a lock in such a trigger, rule or policy | `PrivateCode` was searched only for locking clauses, and had only routines and views. | The word `LOCK` counts too, and those three kinds count for every later statement. |

User code with a lock used to lease all tables at this level. It now leases its [predicted ones](../predicted-footprints.md), unless the
session has temporary objects, or the transaction has run DDL or code without a prediction. Otherwise the first two fixes would let
one trigger or job queue pause every writer of a busy cluster.

**Rejected, by reasoning.** A check of the backend's lock list after each run, with a repetition at home. A foreign key check takes
the same table lock as a locking clause, so each insertion with a trigger would lease its parents. The list also costs a scan of the
server's lock table.

**Cost (reasoned).** Each row lock in a busy table pauses its other writers until the holder ends. If such locks overlap for a
second, the table's rate falls below the limit, its lease stops being brief, and all its writers run at home.

**Still open: a lock whose text comes from data,** as in `EXECUTE` of a stored string. While its table is leased, `hasLockedAway`
withholds its result. Otherwise it is only certified, like a plain write. A lease must precede the lock, and this text exists only
during the statement. That leaves two designs, of which neither was built.

| design | why not |
|---|---|
| Every routine that splices data into dynamic SQL leases all tables. | It is complete. But a report with a dynamic filter would drain all writers, and pause those of a busy cluster. |
| The trace of dynamic SQL finds the lock, and the transaction runs again at home. | One that has shown `now()` or an id, or has temporary tables, cannot run again. Its retry would fail at the same statement, so a client that is alone would never commit. |

`test_stored_lock_text_leases_no_table.py` is an expected failure.

**Tests.** `test_trigger_lock_leases_no_table.py`, the cases `new_trigger`, `new_table_lock` and `temporary_table_lock` of
`test_lock_schedules_match_one_server.py`, and `LeaseTest.leasesABusyTableBrieflyForARowLockAtSnapshotIsolation`.
