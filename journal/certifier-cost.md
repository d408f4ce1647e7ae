# The certifiers' cost and limit

## Problem

The certifiers took 48 µs per on-sale transaction at 46,000 per second. After [pacing](pacing.md), what is left, and what limits one leader?

## Method

Three certifiers and one synthetic client on ten cores, with a real disk. The client has eight connections that submit writesets of 360
bytes with 3 to 12 keys, 4 ms between entries, two barrier feeds at 690 rounds per second each, and 16 subscribers, 12 of them deferred.

## The limit

| commits per second | commit p50 / p99, ms | barrier p50 / p99, ms | cores: all, the leader's request loop |
|---|---|---|---|
| 16,000 (four runs) | 3.9 to 4.6 / 6.5 to 9.0 | 0.1 to 0.2 / 1.0 to 3.3 | 1.0 to 1.5 |
| 40,000, still compiling | 5.7 / 12 | 0.2 / 3.4 | 2.2, 0.41 |
| 60,000 | 6.2 / 13 | 0.3 / 4.3 | 2.5, 0.51 |
| 100,000 | 11 / 27 | 1.7 / 14 | 3.6, 0.72 |

The request loop is the limit, at five times the rate that 90,000 transactions per second need. 16,000 commits are 80,000 transactions, so
the certifiers take 13 to 19 µs per transaction there. About half of that does not depend on the rate. Entries are now
2 ms apart instead of 4, so they cost more than in this table.

| part of the leader's CPU at 16,000 | share |
|---|---|
| The request loop: sockets 12, certification 11, codec 6 | 39% |
| The stream | 15% |
| Replication | 11% |
| The log's write and fsync | 10% |
| JRaft's proposal and state machine threads | 6% |
| Zeroing segments; the writeset log | 4%; 4% |
| Garbage collection, in pauses of 2 to 3 ms | 2% |

A new generation of the conflict window takes 0.3 to 3 ms, and the capture of a snapshot 1 to 3 ms. I had suspected both of the rare commits
of 30 to 50 ms. In a warm run, the slow commits were slow replications, and coincided with neither.

## What gained nothing

One client that commits back to back, p50 in µs, and the cores at 16,000 per second. The variants alternated. Commit `0c7bd875` has their code.

| variant | p50 | cores |
|---|---|---|
| Unchanged | 927, 891, 907; 855, 727, 683, 903, 851, 795 | 1.39, 1.31, 1.45; 1.13, 1.49, 1.00, 1.21 |
| The data reactor appends, in place of JRaft's proposal thread (by reflection) | 899, 783, 831; 763, 779, 875, 907, 691, 659 | 1.43, 1.41, 1.28; 1.13, 1.15, 1.12, 1.15 |
| Followers apply their entries every 16 ms | 895, 903, 775; 751, 751, 831, 867, 667, 691 | 1.42, 1.32, 1.07; 1.08, 1.13, 1.15, 1.20 |

The first series suggested 7% less latency for the second variant, and the longer one did not confirm it. The third saves 12% of the CPU of a lone
client, but none under load, and would delay replicas that read from a follower.

A lone commit is mostly its fsync. In a test program on a busy machine, a write of 32 KB and its sync took:

| method | CPU, µs | p50, µs |
|---|---|---|
| `pwrite` and `fdatasync` (kept) | 189, 183, 193 | 575, 568, 582 |
| With `O_DIRECT` | 158, 161, 181 | 488, 516, 588 |
| With `O_DIRECT` and `O_DSYNC` | 159, 155, 168 | 443, 471, 605 |

That would save 0.3 µs per transaction, and needs aligned rewrites of the last block.

## A cache of large entries: removed

JRaft reads the previous entry from the log for its term, at each append to each follower. Entries above 64 KB were not cached, so
from about 25,000 commits per second each was read and verified again. 75c2de81 cached the latest eight whatever their size, because
those reads were 3.5% of the leader's allocation at 16,000 per second.

Measured alone, it gained nothing. Four clients replaced values of 128 KB, so that every entry was large. A runtime switch alternated
in one cluster on ten cores, for 160 commits at a time.

| large entries | latency, ms | certifiers' CPU per commit, ms |
|---|---|---|
| Cached | 25.2; 25.7; 26.4; 25.7; 22.3 | 7.9; 10.1; 8.3; 11.5; 7.4 |
| Read again from the page cache | 27.7; 27.0; 26.6; 23.9; 21.9 | 11.1; 8.5; 9.3; 8.1; 7.4 |
