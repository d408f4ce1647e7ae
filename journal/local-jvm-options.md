# JVM options of a local cluster

## Problem

One set of options must let the default cluster (8 JVMs) fit in 3 GB, and let 21 JVMs on one machine
hold scale 200 (2M seats in each embedded replica) and pass a 256 MB writeset, under a p99 limit of
25 ms. A fixed `-Xmx` cannot do both, so the heap limit is half of the machine and the options only
control how eagerly a heap grows.

All figures are from a 32-core machine that other builds and clusters kept at a load average near
40, so pauses are inflated. Each is one run. To make the options comparable anyway, the nodes of one
cluster ran different options at the same time: scale 200, 12,000 transactions per second, 25 s.
The run's own latencies were dominated by the other load and say nothing about the options.

## Embedded replica (about 300 MB live)

| options | RSS | pause p50 / max in the run | full collections, load included |
|---|---|---|---|
| G1, 10 ms goal | 3,351 MB | 45 / 63 ms | 0 |
| G1, young at most 128 MB, 4 MB regions | 2,114 MB | 17 / 42 ms | 0 |
| **G1, young at most 64 MB, `GCTimeRatio=3`, tenuring 1** | 1,551 MB | 9 / 17 ms | 0 |
| Serial, young 96 MB | 509 MB | 21 / 33 ms | 3, up to 233 ms |
| Serial, young 48 MB | 475 MB | 10 / 18 ms | 1, 391 ms |
| Serial, young 48 MB, tenuring 1 | 484 MB | 8 / 17 ms | 1, 283 ms |
| Parallel (4 threads), young 48 MB, tenuring 1 | 469 MB | 6 / 210 ms | 2, up to 387 ms |

Serial uses a third of the memory. It lost because every replica applies the same rows, so all
would fill their old generation, and pause for 300 ms, at about the same time. Routing around a slow
replica does not help then. (That coincidence is inferred, not observed.)

Wrong guess: that `MaxGCPauseMillis=10` alone would keep G1's young generation small. With a large
heap limit, G1 uses 32 MB regions and expands quickly. The explicit young limit was what helped.

## Certifier and dispatcher

| node and options | RSS | pause p50 / max in the run |
|---|---|---|
| certifier, Serial, 96 MB initial heap | 386 MB | 7 / 92 ms, 4 full collections with the load |
| certifier, Serial, 320 MB initial heap, tenuring 1 | 428 MB | 10 / 17 ms |
| **certifier, G1 as above (young 48 MB)** | 696 MB | 5 / 19 ms |
| dispatcher, G1 (2 threads) | 199 MB | 11 / 21 ms |
| dispatcher, Serial, young 48 MB | 166 MB | 3.6 / 8 ms |
| **dispatcher, Serial, young 48 MB, tenuring 1** | 172 MB | 2.0 / 5 ms |

A larger initial heap only postpones the certifier's full collection, and a leader's pause stalls
every transaction, so certifiers use G1. The agent of a PostgreSQL replica keeps as little as a
dispatcher and gets its options. `MetaspaceSize=128m` removed a dispatcher's only full collection.

After `demo`, the default cluster's processes summed to 2,750 MB (RSS) with the first guess and to
2,295 MB (PSS) with the chosen options; with PostgreSQL replicas, 2,076 MB (PSS). A 276 MB insert
committed in 12 s on the embedded engine, and `verify` passed.

All of these runs had a flaw that was found afterwards: on a machine with 125 GB, a limit of half the
memory turns compressed references off. An explicit `UseCompressedOops` now caps the limit instead.
With that flaw, 16 embedded replicas at scale 200 took 1.0 to 1.4 GB each, and started in 13 s at a
load average of 75.

## Two cores

The default cluster pinned to two cores, which other processes also used (load average 70):

| options | CPU of all nodes until `cluster up` returned | wall time | closed loop, scale 2, first 45 s |
|---|---|---|---|
| tiered compilation | 53 and 58 s | 32 s | 405 per second |
| C2 thresholds ten times higher | 37 s | 24 s | not run |
| **C1 only** | 26 and 29 s | 18 s | 1,461 per second |

Eight JVMs compile the same code eight times. A local cluster on at most two cores therefore uses
only C1, and so do the system tests. The steady state with C2 was not reached and may be better.

## Class data sharing: not adopted

A dynamic archive cut `status` on two cores from 1.32, 1.24 and 1.08 s to 0.56, 0.72 and 0.92 s. For
a starting node, the saving was lost in the noise (3.2 and 3.6 s of CPU without it, 3.4 and 4.8 s
with it). On Java 17 the archive needs a training run for each JDK and each build, so it cannot be
shipped in the release archive. It is the next step if commands must start faster.

## Huge pages, and the young generation of large clusters

A dispatcher's profile is flat, but code that runs once a millisecond was slow out of proportion: sorting four replicas took 15 µs.
That suggested misses in the caches and the TLB, which nested paging makes costly. [The comparison](dispatcher-cost.md#jvm-and-transport)
ran the options side by side in one cluster.

| option | gain in a dispatcher's CPU per transaction | decision |
|---|---|---|
| `UseTransparentHugePages` | 9, 11 and 7% | On for every node and the driver. Only dispatchers were measured. |
| A young generation of 192 MB instead of 48 | 6 and 0%; 2% with huge pages | For dispatchers and agents of 8 or more replicas, unless the operator sets a heap size |

The second one is meant for the p99. A dispatcher allocates about 6 KB per transaction. At 6,500 per second it paused for 4.3 ms every 0.6 s,
which at the full rate would be over 3% of the time, and so part of the p99. With 192 MB it paused 14 and 13 times instead of 53 and 49, for 6.1 and 4.2 ms
instead of 8.9 and 5.0. In 115 s, a lazy replica's agent paused for 1,928 ms with 48 MB, 1,088 ms with 128 MB, and 407 ms with 256 MB and a larger old generation.
Small clusters keep 48 MB, because the default one must fit in 3 GB. The effect on the full-size job's p99 was not measured alone.

With huge pages, the JVMs of the default cluster had 1,496 MB (PSS) after a short run, against 1,432 MB without, in one run each.

Wrong guess: two earlier comparisons had found nothing for huge pages. Their noise was larger than a tenth of one role's cost.
