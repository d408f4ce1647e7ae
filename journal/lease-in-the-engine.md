# The lease in the PostgreSQL engine

Its speed is not measured.

## Problem

While the home was only a hint, a lock in its server proved nothing about other replicas. So a transaction at
`READ COMMITTED` read its row locks from the WAL, gave each key a version, and ran four checks for locks that had ended
too early. They were interleaved with the life cycle in `PostgresTransaction`, which had 1,099 lines.

## Structure

| class | job |
|---|---|
| `PostgresTransaction` | The states (`TransactionState`) and the backend |
| `RunExecutor`, `RunVerifier`, `RunReporter` | Send a run; decide its outcome; tell the agent |
| `LockProtocol` | `LeasedLocks` under the lease, and `CertifiedLocks` outside it |
| `StatementTracker` | `FootprintTracker` at `READ COMMITTED` under the lease, and `VersionTracker` otherwise |
| `TableClosure` | The rollback of what cannot commit in place |
| `RunSavepoint`, `LeaseUsers` | Undo a run that has waited for a closure; decide which runs can be undone |
| `LeasedWritesets` | Lock markers and invalidation names |

## Decisions

The alternatives were reasoned, not built.

| question | choice | rejected |
|---|---|---|
| When is the commit prepared? | With the finished writeset, so the agent's confirmation queues behind it. A failure then aborts one transaction. | At the submission. A client's `statement_timeout` could then end the epoch. |
| Which row locks does a writeset record? | The keys of the locks that a simple `SELECT` returns, and the lock marker for all others | The marker for every lock, which would abort lockers of other rows at snapshot isolation |
| A transaction at `READ COMMITTED` has only locked. | It has no writeset, and one `Sync` proves that it kept its locks. | A commit, which costs a log entry and protects no write |
| A request on closed tables is still running after 100 ms. | It continues. At its end it is undone, unless its lock list lacks those tables. | Waiting, which lets any long routine delay all DDL; aborting, which lets any DDL abort every long routine |
| A pending commit blocks the applier. | It awaits its verdict, and closes its tables only if it has committed. | Closing at once, which aborts its waiters also when it is refused |
| A held cursor can fail during the commit. | That counts as a loss of locks, and ends the epoch. | Closing its tables, which aborts the waiters of every such commit |
| From which version do schema changes abort a writer? | From its first statement that can write, unless the backend had no transaction id when a later run began | From its end. A renamed enum label would make the captured rows fail on every replica. |

## What the design had missed

- **DDL without a conflicting lock.** The certifier checks nothing of a leased table, but `ALTER SCHEMA ... RENAME` locks
  none of its tables. A writeset with the old name could follow it in the log. So DDL takes an *invalidation name* for
  each table that it takes exclusively, and each writer references it. A member of a change group is checked under the
  table's own name instead, because only there does the group exempt it from the commit of its concurrent index.
- **Suspended waiters.** A waiter that gives up its backend starts again inside the engine, and passes no gate. A routine
  thus read a closed table. `routineThatOutlastsTheDrainIsAbortedOnlyIfItUsesAClosedTable` found that by accident, because
  its pool has six connections. A suspended request now counts as running, and its repetition inherits the closed tables.
- **The snapshot after `LOCK TABLE`.** The version at the start of the transaction is a lower bound that conflicts with the
  holder. The engine now reads the position table in the snapshot itself.
- **DDL at snapshot isolation starved.** It was certified from the start of its statement, so it lost to each writer that it
  had waited for: beside four writers of one row, a schema change got `40001` for 90 s. Fences had hidden that. In a leased
  table, DDL with a lock that excludes writers now conflicts with no earlier commit of rows. If the transaction has also
  queried the table, it is still certified from its snapshot. That includes the validation of `ADD FOREIGN KEY`, which can
  therefore starve unless it runs at `READ COMMITTED` or follows `LOCK TABLE`.

A wrong guess: `pg_current_xact_id_if_assigned()` is not the server's function in a client's backend. It draws an id from
the log.

## What stayed of the old path

| class | why |
|---|---|
| `VersionTracker` | Snapshot isolation, and `READ COMMITTED` outside the lease. That is meant to read only. It is certified from its first snapshot. If it can have locked a row while the applier ran, it is refused, and runs again under the lease. |
| `LockHistory` | Only its keys, with which `LockConflicts` keeps lockers at snapshot isolation from starving |
| `LockReleases` | A rollback is reported before the server has run it, and `SKIP LOCKED` must not see its locks. |
| `ApplyCoordinator` | Temporary tables commit in place on every replica, also without a lease. |
| `FirstUseVersions` | The versions of the invalidation names |

## Waiters behind DDL

DDL rolls back before its trial and its apply, so its waiters would continue on the old rows. They were aborted. One that held a
row lock got `40001`, although one server lets it continue.

| option | verdict |
|---|---|
| Commit DDL in place | The trial needs the same locks, and the applier renumbers the new objects. |
| Let the applier take the locks over | The waiter is ahead of it in the server's queue, and a row lock cannot be handed over. |
| Hold statements at the gate while DDL is open | It loses the server's deadlock detection and `lock_timeout`. |
| A savepoint around every statement | More than 64 subtransactions slow every snapshot, and a lock that is followed by an update needs a multixact. Not measured. |
| **A savepoint while DDL is open, and a limited number otherwise** | Chosen. The run is cancelled and undone, and the dispatcher sends it again through the gate. DDL starts up to 50 ms late, so that earlier statements without a savepoint get their table locks first. |

The limited number is for a holder of a row lock that runs DDL only later, as migration tools do.

Undoing the wait did not suffice. These gave `40001` next:

- The waiter's invalidation name counted from before its wait. DDL that has excluded the table's writers natively now takes only
  the name for writers that give up their locks early.
- The reference to a truncated partition, and the read lock of an unleased table, were certified although a native lock held them.
- A function that was created during the release of the savepoint outdated the run's analysis, after the run had ended.

Eight clients made transfers beside 80 schema changes of ten kinds, on a machine with a load average above 30. Before the last of these
fixes, 5 of 4,015 and 4 of 4,117 transactions got `40001`. After it, none of 3,894 did, in one run.

`ReadCommittedDifferentialTest` found that the savepoint is visible in one case. A waiter for a row of a released subtransaction waits
for the top transaction, and so outlasts the client's `ROLLBACK TO`. A client with savepoints therefore gets a hidden one only beside DDL.

The first version kept the `currval` of an undone run, so its repetition stored a wrong id. The draws of that run are now forgotten.

Reading the closure again showed a lost update. It ignored statements at snapshot isolation, because they are certified. But the
closing transaction is not certified against them, so one that passed its locks could commit first. They are now checked too.

Still open: a global schema change aborts the open writers of a table with a checked domain. With such a column, the same workload had
51 errors in 3,084 transactions. A replica could otherwise reject the row.

User code has [predicted footprints](predicted-footprints.md).
