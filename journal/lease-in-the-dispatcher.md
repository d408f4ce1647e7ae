# The lease in the dispatcher

Under claims, the home was a hint, and `HomeRouting` mixed the reading of analyses with side effects on claims. This page
has the dispatcher's decisions for the logged lease (`dispatcher.home_lease`). None is measured for speed yet.

## Structure

`BatchExecution` had 1,043 lines, and 7 of 8 packages formed a cycle. The packages now depend downwards only:

```
session > {group, maintenance} > execution > commit > replay > plan > transaction
        > {contention, freshness, lock} > routing > barrier > model > {config, statement}
```

The first proposal had `Transaction` in the lowest package. It holds an attempt, a permit and a snapshot plan, so that
would have needed an interface for each. It sits above them instead, and locks, permits and analyses get only what they use.

`HomePlacement` is the seam. `HomeRouting` implements it with claims, and `LeasePlacement` with the lease. `BatchPlanner` is
a pure function, `HeldLocks` knows what the client relies on, and `Repeatability` alone decides whether a batch may run again.

## Decisions

| question | chosen | rejected, by reasoning only |
|---|---|---|
| When to confirm the epoch | The Run and a barrier leave together, and the attempt holds its replies. A barrier with a newer epoch drops them. | A barrier first: it adds a round trip to each statement under a lock. It stays for unleased reads and sequence draws. |
| A restarted home that the log still names | Each event loop sends `AcquireHome` once per link and epoch. | Waiting for `NOT_HOME`: that ends an open attempt, so a client that is alone would get `40001` after each restart. |
| A client that is alone | Interactive transactions and unknown code start on an idle home, where they can join the lease without a replay. | Moving on demand: a replay fails after `now()` or a generated id. |
| Unknown code at `READ COMMITTED`, also DDL and `LOCK TABLE` | It leases all tables. | Predicting its tables: a miss aborts the attempt, and so gives `40001` to a client that is alone. |
| Locks of unknown code on another replica | While any table is leased, a result with effects is withheld, and the transaction moves or gets `40001`. | The backend's lock list. It is more precise, and costs a query. |
| A holder that lost its locks | `40001` for its next message, also for `ROLLBACK`, and no replay | A replay: equal results hide that another session held the lock meanwhile. |
| Which tables are busy | The share of barriers whose newest commit wrote the table, times the commit rate | The age of a table's version: at 12,000 commits/s it calls a table with 100/s busy in one of eight barriers. |
| Autocommit DDL that has lost a conflict | It runs again at `READ COMMITTED`, where its snapshot follows its locks. | Retries at snapshot isolation, which starved beside writers in a test of the engine. That level from the start: it leases all tables. |
| Writers during a brief lease | They wait at the dispatcher for up to 3 s, and then go home. | No limit: overlapping owners keep such a lease forever. |

## Wrong guesses

- An empty list of retry fences counted as a request for a lease, which sent every interactive transaction home.
- A prediction moved a writer home during a drain. That released its locks, and ended the drain before its commit.
- An unanalyzed read counted as unknown code, so a drain gave its transaction `40001`. Sessions with `lazyrep.replica` now wait
  for the analysis too. `PREPARE` had the same effect.

## The old tests with the switch on

| class | passed | the others |
|---|---|---|
| `RowLocksTest` | 38 of 69 | All 31 got `0A000` for DDL or a lock under `lazyrep.replica`, or found the schema that such a cleanup had left. With that cleanup fixed, 10 of 23 failed with `40001`. Those that were examined showed the unanalyzed read above. After its fix, the 22 that ran again passed. |
| `ReadCommittedTest` | 15 of 79 | 44 got that `0A000`. 19 expect that a copy followed by `TRUNCATE` or `DELETE` loses no row, which the lease no longer promises. One waits for a detached read. |

## Open

- A dispatcher that misses a drain learns of the grant from a barrier. If the lease has ended again before the holder's
  next message, the holder is not told. Certification still decides its commit.
- Each later statement of a writer elsewhere waits for a concurrent barrier. Its cost in the on-sale is unmeasured.
- At snapshot isolation, a lock that only nested code takes leases nothing, so it stays certified on an unleased table.
- The engine reports no lock list. So a transaction elsewhere counts as a holder of all tables after unknown code, or after a read whose
  analysis took over 200 ms. It delays each drain by 1.9 s, and then gets `40001`.
- The commit of DDL aborts a transaction at `READ COMMITTED` that waits for it. If that holds a row lock, it gets `40001`.
- `ADD FOREIGN KEY` inside `BEGIN` at snapshot isolation can still starve beside writers.
- A client that is alone starts elsewhere while the home is 50 ms overdue. After `now()`, its lock then gets `40001`.
- Every lease of the embedded engine is brief, so the home aborts DDL that is idle for 2 s in its transaction.
