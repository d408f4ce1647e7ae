# The lease in the PostgreSQL engine

Status: built behind `dispatcher.home_lease`. Its speed is not measured.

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
| `LeasedWritesets` | Lock markers and invalidation names |

## Decisions

The alternatives were reasoned, not built.

| question | choice | rejected |
|---|---|---|
| When is the commit prepared? | With the finished writeset, so the agent's confirmation queues behind it. A failure then aborts one transaction. | At the submission. A client's `statement_timeout` could then end the epoch. |
| Which row locks does a writeset record? | The keys of the locks that a simple `SELECT` returns, and the lock marker for all others | The marker for every lock, which would abort lockers of other rows at snapshot isolation |
| A transaction at `READ COMMITTED` has only locked. | It has no writeset, and one `Sync` proves that it kept its locks. | A commit, which costs a log entry and protects no write |
| A request on closed tables is still running after 100 ms. | It continues. At its end it is aborted, unless its lock list lacks those tables. | Waiting, which lets any long routine delay all DDL; aborting, which lets any DDL abort every long routine |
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

## Not built: predicted footprints

A statement that can run user code leases all tables. The lock list verifies only writes and locks, for a statement
whose analysis the home lacks. Prediction needs more than that list: a failed statement has no locks left, so each
`RAISE EXCEPTION` would count as a miss, and a transaction that cannot be replayed would get `40001` while it is alone. The
prediction from `CodeIndex` must therefore be an upper bound by itself.
