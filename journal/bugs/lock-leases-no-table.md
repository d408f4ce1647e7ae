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

**Tests.** `test_trigger_lock_leases_no_table.py`, the cases `new_trigger`, `new_table_lock` and `temporary_table_lock` of
`test_lock_schedules_match_one_server.py`, and `LeaseTest.leasesABusyTableBrieflyForARowLockAtSnapshotIsolation`.

## A lock whose text comes from data

A lease must precede the lock, and the text of `EXECUTE (SELECT body FROM scripts)` exists only during the statement. While its table
was leased, `hasLockedAway` withheld the result. Otherwise the lock was only certified, like a plain write.

**Invariant.** The result of a run with a lock that no analysis has shown leaves its replica only under a lease of all tables.

The trace of dynamic SQL already reported each text that a routine parses, and a routine cannot suppress it. `DynamicLockCheck` follows
the names of that text through `CodeIndex`. If they reach a lock, the replica ends the attempt as after a missed footprint, and the
dispatcher runs it again at home. The server's own check of a foreign key is such a text too, and is exempt.

| design | verdict |
|---|---|
| Every routine that splices data into dynamic SQL leases all tables. | Not built. A report with a dynamic filter would drain all writers, and pause those of a busy cluster. It is incomplete too: a spliced table name can end in `FOR UPDATE`. |
| The same, but only for a transaction that may be unable to move | Not built. It removes the `40001` below, at that cost for each ORM transaction with such a routine. |
| The trace alone | Not enough. A transaction that has shown `now()` or an id cannot run again, and its retry would fail at the same statement. |
| **The trace, and `LockingProbes`** | Chosen. The dispatcher's event loop remembers the names of the transaction's unpredicted statements for 10 minutes. They then count as locks before they run, so the retry needs no move. Dynamic SQL without a lock costs one more scan of its text. |

What remains is one `40001` for a transaction that cannot move, also without another client. One that has earlier explicit locks gets
it too, because the end of its attempt has released them.

`test_stored_lock_text_leases_no_table.py` has 13 ways to such a lock, and that `40001` as an expected failure.

## The caller of a routine held all tables

At snapshot isolation, the predicted footprint chose only the lease of a locking routine. For drains, each caller of user code still
counted as a holder of all tables, so any row lock or `ALTER TABLE` aborted it unless it could move. It also followed every lease home.
It now holds its predicted tables. A caller without a prediction, as of dynamic SQL, still holds all.
The test is `test_routine_holds_only_its_tables.py`.

## A routine's `LOCK TABLE` in a read-only transaction

A review found this by reading. Such a transaction skipped the probes and the check of dynamic SQL, because the server refuses its row
locks. It does allow every table lock.

Treating it like a writer was rejected by reasoning: each report whose code has a `FOR UPDATE` in an unused branch would lease tables. Its
probe therefore ends with `READ ONLY`, and the replica then counts only code that also has the word `LOCK`. The cost is one cached
probe for each statement whose tables are unknown. The test is `test_read_only_routine_locks_table.py`. Of its five cases at snapshot
isolation, only the `DO` block passed before.

That fix was incomplete, as an independent test showed. With the lock in a literal argument, the replica saw it and skipped its check,
but the probe has no literals. Code whose dynamic SQL comes from data is now always checked.
