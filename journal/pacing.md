# Pacing log entries and barrier rounds

## Problem

A log entry costs about 1.5 ms of CPU on three certifiers, whatever its size, and wakes every event loop and every
executing replica. A barrier round wakes two certifiers and all loops of its dispatcher. Both were sent as soon as the previous
one had returned. So they filled whatever CPU was free: at 55% of its capacity a cluster on ten cores used 7.7 of them, for
3,700 to 5,300 rounds and 700 to 950 entries per second.

A fixed interval fixes that, but a few clients in a closed loop would lose most of their rate. A client that holds a lock
would pass its wait on to all others.

## Options

| rule | verdict |
|---|---|
| The leader paces above a rate of commits | Not built. 32 clients that only update reach 10,000 per second, and are bound by latency. |
| The interval follows the last batch size | Not built. It starts only above a rate too, and the leader cannot know who holds a permit. |
| Send when no request has arrived for a short time | Not built. A closed loop synchronizes on it, and waits for its slowest client. |
| Pace while the machine's CPU is busy | Not built. The busy machine can be another one, and polling loops inflate the figure. |
| **Each event loop spends a share of its batches' time on waits** | Chosen. |

By Little's law, the time that a loop's batches are in progress, divided by the elapsed time, is its concurrency.
`LatencyBudget` subtracts four, and spreads a share of the rest over the barriers and over the commits of the next 50 ms. The
intervals end at 0.75 and 2 ms. The dispatcher sends the entry interval with each writeset, and the leader obeys the shortest
one. Both intervals count from the previous send, so a request after a pause never waits.

Everything that others can wait for has the interval 0: a transaction at home, one with a permit or an advisory lock, a
contended one, and every command that is no writeset. It also takes the waiting requests with it.

An interval only delays a send, so no guarantee depends on it or on a clock.

## Measurements

The limits were 1.5 and 4 ms in this section, and [were halved later](#halving-the-limits).

Ten cores, 4 replicas, scale 50, `--open-holds 2000`, a real disk. The variants alternate in one warm cluster, in windows
of 2 or 3 s. CPU is in µs per transaction, without the compilers. Other work ran on the machine's remaining cores.

**Each interval alone.** Closed loop, 160 connections, before replicas applied lazily.

| pacing | per second | CPU | certifiers | update p99, ms |
|---|---|---|---|---|
| None | 13,793; 13,453; 14,865 | 601; 615; 569 | 90; 88; 81 | 56; 60; 54 |
| Entries | 15,038; 15,519; 18,207 | 556; 542; 468 | 63; 61; 49 | 49; 50; 42 |
| First barriers | 14,780; 14,187; 15,702 | 573; 593; 534 | 83; 85; 75 | 52; 49; 47 |
| Both | 16,134; 15,947; 17,228 | 519; 534; 500 | 57; 57; 52 | 46; 47; 43 |
| Fixed 3 and 6 ms | 15,522; 17,169; 17,847 | 551; 497; 476 | 57; 50; 45 | 45; 41; 41 |

The rounds hardly became fewer. Each later statement of an interactive update has a barrier that confirms its locks, and those
were not paced. With them, the rounds fell from 1,600 to 1,050 per second:

| closed loop, with lazy replicas | per second | CPU |
|---|---|---|
| Confirmations not paced | 15,067; 17,058; 17,371 | 533; 479; 487 |
| Paced, rounds 1.5 ms apart | 16,249; 16,094; 18,344 | 489; 501; 447 |
| 0.8 ms | 18,477; 17,537; 17,942 | 455; 458; 463 |
| 2.5 ms | 16,470; 18,287; 17,727 | 499; 452; 469 |

These four do not differ beyond the noise. The open loop spoke for 1.5 ms:

| 10,000 per second offered | CPU | read p50 / p99, ms | update p50 / p99, ms |
|---|---|---|---|
| None | 790; 770; 768 | 2.7 / 11; 2.0 / 8; 1.6 / 7 | 7.4 / 24; 5.8 / 17; 4.9 / 14 |
| A share of 0.1 | 783; 783; 774 | 2.8 / 11; 1.9 / 7; 1.8 / 7 | 8.1 / 23; 5.5 / 15; 5.1 / 14 |
| 0.4, confirmations not paced | 733; 757; 749 | 2.0 / 8; 1.7 / 6; 2.1 / 7 | 6.6 / 20; 5.2 / 14; 6.6 / 17 |
| 0.4 (chosen) | 754; 728; 751 | 2.0 / 7; 1.3 / 5; 1.9 / 7 | 5.9 / 17; 4.1 / 12; 6.0 / 16 |
| Fixed 0.8 and 4 ms | 712; 697; 666 | 1.8 / 6; 1.6 / 5; 1.5 / 5 | 7.0 / 14; 6.6 / 13; 6.3 / 12 |
| Fixed 1.5 and 4 ms | 679; 604; 628 | 2.2 / 6; 1.9 / 4; 2.0 / 6 | 7.2 / 15; 6.6 / 12; 6.8 / 15 |

| closed loop, per second | no pacing | chosen |
|---|---|---|
| 32 connections | 10,989; 11,673; 11,204 | 13,289; 13,422; 11,088 |
| 8 connections | 6,222; 6,220; 5,686 | 6,042; 6,295; 6,622 |

Clients that wait for each other are unaffected (3 replicas):

| closed loop, per second | no pacing | chosen |
|---|---|---|
| `counter`, 64 connections | 6,279; 6,634; 6,384 | 6,257; 6,220; 6,832 |
| `transfers`, 32 connections | 756; 994; 824 | 819; 806; 845 |
| `transfers` among 20 accounts at `READ COMMITTED`, 64 connections | 398; 484; 528 | 422; 550; 454 |
| `browse`, 24 connections | 23,393; 25,844; 29,448 | 25,132; 26,224; 30,760 |

## Halving the limits

Once dispatchers answered most reads from cached rows, the barrier was most of a read's latency. `browse` with 160 connections in a
closed loop then ran at 35,014, 34,234 and 35,966 per second, against 31,491 (still compiling), 40,654 and 42,922 without pacing. Its
update p99 was 32 to 34 ms against 43 to 54.

On 32 cores with 16 replicas, limits of 0.75 and 2 ms were no slower in the closed loop. In the open loop they shortened the mean barrier
from 2.0 to 1.4 ms, and the certification from 5.1 to 3.3 ms. The update p99 was 25, 26 and 26 ms against 32 and 24.
`browse` was not measured again with these limits.

On saturated cores, a barrier of 4 ms consisted of 1.2 ms until its send, a round trip of 1.3 ms, 0.9 ms in the queue of its event loop, and 0.7 ms
behind the round's other transactions. A scheduler slice of 100 µs for the certifiers' threads and the barrier thread (`sched_setattr`) shortened it
there, from 4.0, 3.9 and 3.0 ms to 3.0, 3.1 and 2.4. On 32 cores it gained nothing: 52,000 and 64,000 per second against 62,000 and 68,000.

## Wrong guesses

- I expected a wait to cost latency, and began with a share of 0.1. Full intervals *lowered* the p99 in the open loop,
  because the threads then wait less for a core.
- The budget still paces too little at half load: about six batches per loop are in progress there, and four are exempt. A lower
  exemption would save up to 15% of the CPU at that load, but delay 16 to 32 clients on a machine with idle cores. It does not
  affect the goodput, where the intervals are at their limits.
