# Migrations under the lease

## Problem

At snapshot isolation, the first statement takes the snapshot and then waits for its table lock. If the transaction also queries
that table, it is certified from its snapshot, and loses to each writer that it has waited for. The validation of a foreign key
leaves the same locks as a query. Fences had stopped the writers first. A lease drains only the other replicas, and then sends
the writers home.

Three interactive writers ran beside four kinds of migration: a foreign key, the same after `CREATE TABLE` or `ADD COLUMN`, and
`ADD COLUMN` with a backfill. All 20 transaction blocks got `40001`. `MigrationUnderLoadTest` had passed, because it sends each
block as one message, which the dispatcher can repeat.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A hidden `LOCK TABLE` before the snapshot | It needs the mode of each command. A weaker one deadlocks with writers that read first, and a stronger one stops readers during a validation. `REFERENCES` is no privilege to lock. |
| Lock on another connection, and hand over | The writers that have queued meanwhile get the lock first. |
| Run the block at `READ COMMITTED` | It would read several snapshots, and lease all tables. |
| Tell a validation's locks from a query's | It does not help a backfill. |
| **Drain the home too** (`WriterDrain`) | Later attempts wait at the gate, until the server shows no writer of the tables. |

With it, all 20 blocks committed, in 0.2 to 0.6 s, and no writer got an error. Each figure is from one run on four shared cores.

No deadlock search sees that wait, so it ends after 1.5 s, or with `lock_timeout`. Behind a longer writer the migration still gets
`40001`, unless it starts with `LOCK TABLE` or runs at `READ COMMITTED`. A request with unknown tables passes the drain, because
the workers of `pg_restore` would otherwise wait for each other's `TRUNCATE`.

## Other faults

- **`pg_restore --jobs`** failed with "a concurrent schema change". The first guess was a global change by the primary key of a
  partitioned table, but no statement of the dump aborted a writer. `TRUNCATE` now commits in place, so its own lock delays the
  query for its keys. That timeout leads to a rollback and a second try, but any concurrent DDL had turned it into a conflict.
  That second try also aborted each other load whose own query was waiting on the shared connection.
- **`CREATE STATISTICS`** was a global change, and aborted the load of each table with a domain in the same restore. It is now
  confined, and conflicts with all other schema changes.
- **Such a change starved** beside the indexes of a restore, because no lease stops other DDL. After three losses it now drains
  the requests with unknown tables at home. They wait for at most 3 s of its run, so a slow one can still lose.
- **Generated names.** All DDL now runs on one replica, where a name avoids uncommitted relations. Each retry met the same
  relation, until the client got `40001`. The check now waits for the other transaction.
- **`COPY FROM STDIN`** cannot move, so a drain would abort it after 2 s. It now starts at home. What that costs parallel loads
  is not measured.
