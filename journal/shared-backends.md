# Shared backends

## Problem

Executing backends took 128 µs per on-sale transaction, and agents 91. Updates and interactive transactions are a quarter of the
mix, but caused most of the 0.69 round trips per transaction. At 32 cores a statement spent 6.5 ms at its replica.

A script sent the on-sale's statements to a plain PostgreSQL 15 and read the backends' CPU time. It paused for 0.3 ms after each
round trip, on a busy machine. µs per transaction, three runs:

| | one backend | 24 backends in turn |
|---|---|---|
| An empty round trip | 32, 32, 40 | 48, 53, 59 |
| `BEGIN`, `UPDATE … RETURNING`, `ROLLBACK` | 182, 140, 200 | 433, 267, 284 |
| The same, four in a round trip | 93, 76, 91 | 136, 116, 123 |
| A `SELECT` that computes the new rows | 158, 137, 144 | 304, 210, 227 |
| The same, four in a round trip | 51, 65, 63 | 90, 79, 80 |
| `pay`, in four round trips | 694, 673, 697 | 1,142, 927, 804 |
| `pay` as three `SELECT`s, four in each round trip | 156, 163, 167 | 210, 211, 184 |
| `order_receipt`, in three round trips | 274, 313, 313 | 515, 393, 376 |
| The same, four in each of two round trips | 67, 73, 75 | 101, 96, 86 |

I had expected the write and its rollback to dominate. They cost about 25 µs. A backend that wakes with cold caches costs 100 to 200.

## Options

| option | verdict |
|---|---|
| Groups of autocommit updates only | It leaves the interactive transactions, which cost three times as much. |
| Later statements on the newest snapshot, validated by scope versions | The largest groups. But a failed validation needs the old snapshot, or it aborts transactions that only read. Not built. |
| Writes rewritten as queries | A query lacks assignment casts, constraints, privileges and the limits of indexes. Not built, for 25 µs per write. |
| A `ROLLBACK` that waits for the next borrower | [Tried before](postgres-write-path.md#deferred-rollback): 4%. |
| **Many transactions on one open snapshot, with real writes behind a savepoint** | Chosen. The server checks everything, and the snapshot can be exported. |

Transactions that start together get their replies together, and so tend to send their next statements together.

## Invariants

| invariant | injected fault | caught as |
|---|---|---|
| The backend returns to its savepoint after each write, and at the end of each segment. | `SKIP_SHARED_ROLLBACK` | A dirty read |
| A statement follows a repetition of each earlier write that it can depend on, and of those that these depend on. | `SKIP_REPEATED_WRITES` | A missed own write |
| A transaction that leaves the shared backend keeps its snapshot. | `SKIP_SNAPSHOT_IMPORT` | A changed snapshot |
| The block of the reserved backend begins between the arrival of its transaction and the first result. | None: a temporary switch | A late `now()` |
| A transaction joins a snapshot only while no later version has been applied. | `JOIN_OLD_SNAPSHOT` | A stale read |

A repetition writes the same rows, because the snapshot is the same and the statement has no join or subquery. It fails if the applier
has changed such a row, and certification would then refuse the writeset anyway. No error is reported from a shared backend, so
messages, timeouts and lock waits are those of the old path. `SharedBackendDifferentialTest` compares a random schedule of both paths.

Three things differ from a backend of one's own:

- **Locks.** A shared writer holds none between its statements, like a writer on another replica. The home, however, relies on the
  native locks of its replica's other transactions: drains skip them. So a leased run waits until all have imported their snapshots.
- **Schema changes.** The applier no longer aborts an idle reader. The repetition compared the results, which
  [was wrong](bugs/shared-reader-sees-half-of-migration.md). It now aborts if a definition has changed.
- **The start time.** After an import, `now()` would be later than the snapshot, and no command can set it. See
  [below](#the-start-time).

A repetition can wait for a lock that it should have held. Its first limit was a timeout of 1 s, during which the holder could wait
for the import at home. Now the agent asks the server for blockers every 50 ms.

## Results

Ten cores, scale 50, 160 connections in a closed loop, `--open-holds 2000`. A switch alternated in one warm cluster, in windows
of 4 s. CPU is in µs per transaction of the mix. All checks passed.

| 2 replicas, before the row cache | executing backends | agents | all processes | per second | update p99, ms |
|---|---|---|---|---|---|
| Off | 134, 134, 129 | 65, 61, 57 | 490, 453, 425 | 16,177, 17,363, 18,364 | 47, 43, 41 |
| **On** | 67, 66, 68 | 44, 44, 46 | 346, 335, 347 | 21,719, 22,142, 21,306 | 34, 35, 34 |
| On, round trips 0.4 ms apart | 73, 65, 65 | 52, 48, 43 | 383, 341, 324 | 19,961, 21,988, 22,724 | 36, 33, 31 |
| On, 1 ms apart | 69, 63, 65 | 52, 45, 44 | 380, 334, 328 | 19,823, 21,776, 21,804 | 37, 35, 33 |

| 4 replicas, with the row cache | executing backends | agents | all processes | per second | update p99, ms |
|---|---|---|---|---|---|
| Off | 120, 109, 113 | 85, 68, 68 | 481, 419, 437 | 17,552, 19,629, 18,727 | 47, 46, 45 |
| **On** | 63, 59, 60 | 63, 53, 57 | 376, 350, 363 | 21,662, 23,142, 22,466 | 39, 38, 37 |
| On, 0.6 ms apart | 55, 56, 60 | 61, 54, 61 | 344, 349, 386 | 23,950, 23,199, 21,167 | 38, 36, 43 |

A round trip had 7 statements in the first series, and 3.2 in the second. Fewer than one transaction in 2,000 imported its snapshot.
Pacing saves at most 4 µs and adds a wait to each statement, so it was left out.

## Other workloads, and when to share

Three replicas on ten cores of a busy host, in alternating windows of 2 to 4 s. The first version shared above a rate alone.

| per second | off | on | executing backends, off and on |
|---|---|---|---|
| 14 reads in a transaction, 8 clients, first version | 1,040, 1,198, 1,317 | 872, 1,018, 899 | |
| The same, 32 clients | 1,483, 1,792, 1,739 | 1,765, 2,172, 1,988 | |
| On-sale, 8 connections, first version | 6,317, 6,162, 7,503 | 5,843, 6,021, 6,486 | 115, 116, 92; 86, 77, 72 |
| 14 reads, 8 clients, final: nothing is shared | 977, 1,082, 839 | 1,057, 961, 727 | |
| On-sale with the simple protocol, 160 connections | 11,642, 10,762, 11,010 | 10,445, 12,066, 12,509 | 220, 251, 246; 192, 174, 173 |
| `browse`, 160 connections | 37,252, 33,420, 37,610 | 36,467, 38,134, 42,056 | 35, 34, 32; 17, 19, 16 |
| `counter`: nothing is shared | 6,382, 5,568, 6,320 | 5,765, 6,157, 5,749 | |
| Autocommit `UPDATE … now()`, 64 clients | 7,486, 6,990, 7,087 | 8,269, 8,514, 7,460 | 227, 239, 245; 108, 118, 141 |
| The same, 64 clients, first version | 8,582, 8,021, 7,710 | 8,142, 8,361, 7,996 | |
| The same, 4 clients, first version | 1,808, 1,809, 2,213 | 1,746, 1,759, 2,342 | |

With idle cores, statements that could run in parallel waited for each other. So sharing now begins only while ten backends are in use,
and continues while the rate lasts. A machine with spare cores also shares no transaction of more than eight statements. That rule
needs 16 cores, and was not measured. Neither was the gain for `DELETE`.

An open loop at 15,000 per second had an update p99 of 63, 45 and 42 ms without sharing. With it that was 31 and 29 ms, and 38 in a
window that worked off a backlog. A statement then waited 0.4 ms for its round trip, which took 1 ms, and 7% of the transactions waited
2.7 ms for their version. A second open loop never caught up with the backlog of its cold start. Its backends took 145, 139 and 146 µs
against 73, 69 and 54.

## The start time

At first a transaction that could read its start time moved to a new snapshot, and a predictor made that rare. `now()` was then late,
and even a reader got `40001` if an earlier result had changed. That code is in the parent of commit 570ee163.

| option | verdict |
|---|---|
| Continue on the imported snapshot | `now()` would follow the snapshot, which is [a wrong answer](bugs/now-follows-first-read.md) instead of an error. |
| Replace `now()` by a function that reads a parameter | `CURRENT_TIMESTAMP` and `'now'` call no function, and defaults and routines contain them. |
| Run the statement on the shared backend, or take that over | It serves one holder of a snapshot, and its block can be 20 ms older than the transaction. |
| Remember such a shape for ever | The first transaction still fails, after each restart. |
| **Begin an empty block on a reserved backend, and import into that** | Chosen. It is exact, and needs no analysis of what a statement can read. |

The block begins while the first statement runs, and the first result waits for it. A backend that was not needed stays in its
block for 50 ms, so the next transaction needs only one `ROLLBACK AND CHAIN`.

**The fix costs about 5% of the CPU on ten cores**, and was not measured on 32. I had expected 9 µs per transaction of the mix, for
one wake-up in 13% of them. The backends take 14 more. Scale 100, 160 connections, alternating windows of 4 s; the first window of each
cluster is omitted, because its sample missed the backends:

| 9 replicas | executing backends | agents | all processes | per second |
|---|---|---|---|---|
| No reservation | 81, 77, 78, 78 | 91, 90, 94, 96 | 503, 496, 513, 525 | 14,623, 15,883, 15,393, 15,596 |
| **Reservation** | 88, 99, 94 | 100, 99, 98 | 517, 551, 549 | 15,444, 14,700, 14,896 |
| And ten times the idle timeouts of shared and spare backends | 96, 94, 88, 90 | 103, 99, 103, 97 | 552, 541, 536, 526 | 13,108, 14,341, 15,443, 14,244 |

A first cluster of 7 replicas, on a busier host, had 85, 83 and 88 µs in the backends against 118 and 110. I guessed that backends
which circulate through the pool were the cause. The last row refutes that.

A move from an [early snapshot](early-snapshots.md#avoiding-new-aborts) can still give a reader `40001` before an unexpected `now()`.

## Each rule alone

Three replicas on ten cores, otherwise as above, in five rounds. The host was busy in the last one.

| | executing backends, µs | per second, in thousands | verdict |
|---|---|---|---|
| All rules | 81, 82, 83, 105 | 19.0, 18.8, 18.3, 13.7 | |
| New transactions join no open snapshot | 119, 108, 108, 126, 118 | 15.4, 17.5, 17.3, 14.9, 14.4 | Joining is kept. |
| First runs do not wait for a busy backend | 113, 96, 93, 92, 118 | 16.1, 18.1, 18.9, 17.3, 13.5 | Waiting is kept. |
| Every earlier write is repeated, whatever its table | 104, 106, 84, 104, 118 | 16.9, 15.8, 20.1, 15.1, 13.3 | The filter is kept. |
| Any spare backend instead of the last used one | 84, 89, 81, 89, 100 | 18.7, 17.2, 18.7, 15.8, 14.0 | **The preference is removed.** Commit 570ee163 has it. |
| No reservation | 74, 75, 67, 76, 88 | 17.9, 17.5, 19.2, 16.7, 13.3 | |

Without the preference, the cluster of 9 replicas had 93, 99, 90 and 85 µs against 88, 99 and 94, and that of 7 had 97, 95 and 87 against 118 and 110.

## What the other tests found

The engine's tests, three differential tests and five migration and lease tests also ran once with `postgres.sharing_threshold = 0`.

- A migration waits for the home's open writers, which it finds in `pg_locks`. It missed the shared ones, and then lost to them.
  That search now makes them import their snapshots first.
- Twelve cases assume what sharing changes: ten have no dispatcher to move a transaction, and two expect a writer's native lock.
- The history test first included models that use `READ COMMITTED`. Their leases drew the interactive transactions home, so that few
  were shared. Those models now have a test of their own.

## What remains

- **The condition of the capture trigger** costs 15 µs of the 80 of a shared `UPDATE`. The server parses it for each statement, and finds
  `lazyrep_current_setting` by comparing its name with 2,000 built-in ones, because only an original object id has an index. With the
  original function an update took 71 µs, and with a PL/pgSQL wrapper 72, which however adds 5 µs to an unshared one. The originals
  are replaced, and users' objects refer to their ids. Either saves about 1% of a transaction, so neither was built.
- The agent's profile is flat: system calls and wake-ups take a quarter, and building writesets 16%, in which no method has 2%.
- An interactive transaction leaves the shared backend at `now()`, a sequence or a savepoint.
