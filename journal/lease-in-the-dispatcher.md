# The lease in the dispatcher

Under claims, the home was a hint, and `HomeRouting` mixed the reading of analyses with side effects on claims. This page
has the dispatcher's decisions for the logged lease. None is measured for speed yet.

## Structure

`BatchExecution` had 1,043 lines, and 7 of 8 packages formed a cycle. The packages now depend downwards only:

```
session > {group, maintenance} > execution > commit > replay > plan > transaction
        > {contention, freshness, lock} > routing > barrier > model > {config, statement}
```

The first proposal had `Transaction` in the lowest package. It holds an attempt, a permit and a snapshot plan, so that
would have needed an interface for each. It sits above them instead, and locks, permits and analyses get only what they use.

`LeasePlacement` places one transaction. `Transaction` holds it as a `HomePlacement`, which avoids a package cycle. `BatchPlanner` is
a pure function, `HeldLocks` knows what the client relies on, and `Repeatability` alone decides whether a batch may run again.

## Decisions

| question | chosen | rejected, by reasoning only |
|---|---|---|
| When to confirm the epoch | The Run and a barrier leave together, and the attempt holds its replies. A barrier with a newer epoch drops them. | A barrier first: it adds a round trip to each statement under a lock. It stays for unleased reads. |
| A restarted home that the log still names | Each event loop sends `AcquireHome` once per link and epoch. | Waiting for `NOT_HOME`: that ends an open attempt, so a client that is alone would get `40001` after each restart. |
| DDL and `LOCK TABLE` at `READ COMMITTED`, and code without a [predicted footprint](predicted-footprints.md) | It leases all tables. | Guessing its tables: a miss aborts the attempt, and so gives `40001` to a client that is alone. |
| Locks of unknown code on another replica | While any table is leased, a result with effects is withheld, and the transaction moves or gets `40001`. | The backend's lock list. It is more precise, and costs a query. |
| A holder that lost its locks | `40001` for its next message, also for `ROLLBACK`, and no replay | A replay: equal results hide that another session held the lock meanwhile. |
| Which tables are busy | The share of barriers whose newest commit wrote the table, times the commit rate | The age of a table's version: at 12,000 commits/s it calls a table with 100/s busy in one of eight barriers. |
| Autocommit DDL that has lost a conflict | It runs again at `READ COMMITTED`, where its snapshot follows its locks. | Retries at snapshot isolation, which starved beside writers in a test of the engine. That level from the start: it leases all tables. |
| Writers during a brief lease | They wait at the dispatcher for up to 3 s, and then go home. | No limit: overlapping owners keep such a lease forever. |

## A client that is alone

A transaction can start on another replica than the home: the home is silent for 50 ms, `lazyrep.replica` selects one, or nothing
predicts a lock. If it needs the lease later, a replay at home can differ, and the only client of the cluster gets `40001`.
`SingleClientTest` combines five kinds of unrepeatable results with eight ways to need the home.

| option | result |
|---|---|
| Start on the home while it is idle | It does not cover a silent home. It also took early snapshots and speculation from every interactive transaction at light load, so it now applies only while a table is leased. |
| Hand an unused home over, if the transaction is known not to be repeatable | 12 of the 40 cases got `40001`, and in 2 a function call moved the transaction. The text of `TABLE orders` does not show a default of `now()`, nor that of a function call a clock. |
| Replay first, and hand over after a difference | Not built. The old attempt would have to stay, and the drain for the replay's lock would wait for it. A replay also draws sequence values again. |
| **Ask an idle home for the handover before any replay** | Chosen: all 40 pass, and `DifferentialTest` no longer repeats a transaction. A home with an idle lock holder refuses, which costs one round trip and a barrier. |

DDL inside a function shows only in the writeset, when the transaction has been rolled back. The certifier therefore accepts foreign
DDL while no table is leased: nobody relies on a native lock then, and the home applies it before its next grant. While a table is
leased, unknown code goes home before it runs.

A wrong guess: I first skipped the move of a prediction while the home is idle. A home with an idle lock holder is idle too, and
cannot be handed over later. The prediction now asks for the handover, and moves if that is refused.

My first version of the test passed without the change. The lease of its setup had sent each transaction home at its first statement.

## A holder whose dispatcher misses the lease

A paused dispatcher misses a drain. If the lease had ended before its next barrier, nothing told its holders, and `ROLLBACK` succeeded.

| option | verdict |
|---|---|
| A count of grants in the lease | Without table names, each missed grant would abort all open writers. |
| Keep released tables in the lease | Every barrier would carry them forever. |
| Give grants a version | Every replica would apply them. |
| **A barrier lists the grants since its request's `knownVersion`** (`GrantHistory`) | Chosen. Under load the list is empty. The certifier keeps 32, and older ones count as one grant of all tables. |

Only the last was built. A dispatcher that answers a drain takes a barrier at its end, so an old grant cannot hit a later holder.

A `COMMIT` away from home has no barrier, because the on-sale would wait for it. It takes one only if a drain can be unanswered: one is open,
or a replica's link has been closed or silent for 250 ms. So this one notification assumes that a link which delivers heartbeats is not 2 s
behind. If that fails, the commit is still certified.

## Wrong guesses

- An empty list of retry fences counted as a request for a lease, which sent every interactive transaction home.
- A prediction moved a writer home during a drain. That released its locks, and ended the drain before its commit.
- An unanalyzed read counted as unknown code, so a drain gave its transaction `40001`. Sessions with `lazyrep.replica` now wait
  for the analysis too. `PREPARE` had the same effect.

## The old tests, when the lease was first turned on

| class | passed | the others |
|---|---|---|
| `RowLocksTest` | 38 of 69 | All 31 got `0A000` for DDL or a lock under `lazyrep.replica`, or found the schema that such a cleanup had left. With that cleanup fixed, 10 of 23 failed with `40001`. Those that were examined showed the unanalyzed read above. After its fix, the 22 that ran again passed. |
| `ReadCommittedTest` | 15 of 79 | 44 got that `0A000`. 19 expect that a copy followed by `TRUNCATE` or `DELETE` loses no row, which the lease no longer promises. One waits for a detached read. |

## What the fences had hidden

| symptom | cause | fix |
|---|---|---|
| `SAVEPOINT`, a `LOCK TABLE` that waits, and a query read the old rows, and `COMMIT` got `40001`. | The agent numbered the savepoint with a `SELECT`, which took the snapshot. Under fences, a replay had followed the wait. | `SET LOCAL` before the first query, and `SHOW` after `ROLLBACK TO` |
| A transaction that only waited for `LOCK TABLE` got `40001` at `COMMIT`. | Only its first query read the version of its snapshot. | Its finish reads it. |
| `ALTER SEQUENCE` in a transaction got `40001` beside insertions. | Only the sequence was leased. Its users ran at home, where a draw takes no lock, and the applier aborted the migration. | It leases the tables whose defaults and identity columns use the sequence. |

I first blamed the session's temporary table for the first one. A matrix of eight cases showed that only the savepoint mattered.

## Open

- Each later statement of a writer elsewhere waits for a concurrent barrier, and so does its `ROLLBACK`. The cost in the on-sale is unmeasured.
- The engine reports no lock list. So a transaction elsewhere that has effects counts as a holder of all tables after unknown code, or after
  a statement whose analysis took over 200 ms. If it [cannot move](drains.md), it delays each drain by 1.9 s, and then gets `40001`.
- A replica that is silent for `dispatcher.replica_timeout_ms` counts as failed, also for a client that is alone.
