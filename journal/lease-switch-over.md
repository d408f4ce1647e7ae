# Switching over to the lease

## Problem

With the lease on, one run of the whole suite on PostgreSQL 15 failed in 33 unit tests of the dispatcher, in 18 classes of system tests and
in 14 Python tests. Two more classes hung. Most tests had relied on a writer that passes a lock on another replica, and that writer now waits.
The rest showed what the fences had done besides excluding writers.

## Decisions

Only the chosen options were built. Each was judged by the tests that it fixes.

| symptom | cause | choice | rejected |
|---|---|---|---|
| A migration with a backfill got `40001` beside writers. | At snapshot isolation its snapshot precedes its lock, and the lease sent writers home instead of stopping them. | Its lease is brief, and so is that of a starving retry. | A replay alone: the next writer is already waiting for the lock. |
| After each DDL, a table's commits waited for the home for 5 s. | The lease outlasted its transaction. | The same | A third kind of lease that only ends early |
| Writers could wait 3 s after a short lease. | A loop that saw no barrier during the lease never learned that its drain had ended. | The home sends `DrainEnded`. | A shorter timeout |
| `08007` while the home applied nothing | It still sent heartbeats, and without other traffic no barrier showed its lag. | A commit that takes 200 ms requests barriers, and then a takeover. | The same for DDL, whose own apply would depose a healthy home |
| A client that is alone got `40001` after `now()`. | The first claim used to name the transaction's own replica. A logged home stays. | An unused home ends its epoch for that replica. | Starting every transaction on an idle home. It was built, and cost light load its early snapshots and speculation. |
| `SET LOCAL lock_timeout`, `LOCK TABLE` and a query read old rows. | The agent's journal query took the snapshot. A replay under the fence had hidden that. | The query is deferred for a few built-in parameters. | A replay, which now releases the lock |
| An online import ended after a reader's lock. | Its DDL is foreign. | It logs an epoch without a home. | Submitting through the home, which needs an attempt there |

`lazyrep.replica` first gave `0A000` for work that needs the lease. That broke the programs which had set it, so such work runs at home.

## Cost

`scripts/measure-on-sale postgres 16 200 "--connections 512 --open-holds 4000 --warmup 40 --duration 15"` on a 32-core VM, alternately.
The host took 21 to 483 CPU-seconds from a run.

| commit | committed per second | a dispatcher's CPU per transaction, µs |
|---|---|---|
| c02c6b92 | 36,433; 46,474; 46,445 | 121; 101; 103 |
| The lease turned on, before any change above | 39,095; 27,780; 31,506 | 130; 140; 140 |

A second series, with 13 to 158 CPU-seconds taken from a run, also ran TPC-B at scale 10 and `READ COMMITTED` on 3 replicas
(`pgbench -M prepared -c 32 -j 4 -T 8` after 12 s of warm-up). No run had an anomaly or a failed transaction.

| commit | on-sale | a dispatcher's CPU, µs | TPC-B |
|---|---|---|---|
| c02c6b92 | 45,945; 44,132; 47,055 | 104; 106; 102 | 728; 739; 742 |
| 1c64c92a, the finished switch-over | 36,348; 46,100; 43,399 | 121; 108; 113 | 736; 631; 635 |

I expected the lease to restore the 2,260 of c1b740d, and it gained nothing. No profile has been taken. The on-sale's suspects, from reading
the code, are the barrier that confirms each later statement of a writer, the streams of `TableSet`, and a second plan for each speculation.
