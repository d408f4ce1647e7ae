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
intervals end at 1.5 and 4 ms. The dispatcher sends the entry interval with each writeset, and the leader obeys the shortest
one. Both intervals count from the previous send, so a request after a pause never waits.

Everything that others can wait for has the interval 0: a transaction at home, one with a permit or an advisory lock, a
contended one, and every command that is no writeset. It also takes the waiting requests with it.

An interval only delays a send, so no guarantee depends on it or on a clock.

## Measurements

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
| Paced, rounds 1.5 ms apart (chosen) | 16,249; 16,094; 18,344 | 489; 501; 447 |
| 0.8 ms | 18,477; 17,537; 17,942 | 455; 458; 463 |
| 2.5 ms | 16,470; 18,287; 17,727 | 499; 452; 469 |

These four do not differ beyond the noise. The open loop decided for 1.5 ms:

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

## Wrong guesses

- I expected a wait to cost latency, and began with a share of 0.1. Full intervals *lowered* the p99 in the open loop,
  because the threads then wait less for a core.
- The budget still paces too little at half load: about six batches per loop are in progress there, and four are exempt. A lower
  exemption would save up to 15% of the CPU at that load, but delay 16 to 32 clients on a machine with idle cores. It does not
  affect the goodput, where the intervals are at their limits.
