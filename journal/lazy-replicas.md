# Lazy replicas and the active set

## Problem

Every replica applies every writeset, so each added one cost 28 µs per transaction. With 8 replicas, the last four did
4% of the execution and used a third of the replicas' CPU. One stray transaction per 50 ms kept a replica on the apply
interval of 2 ms, and routing by a bias and the momentary queue sent such strays all the time. Between hosts, all replicas executed.

## Method

The on-sale at scale 100 with `--open-holds 4000`, 160 connections in a closed loop, 3 certifiers, 2 dispatchers and the driver,
all on 10 cores. CPU time is from `schedstat`, without the JIT threads. Variants either alternated in one warm cluster, or ran
on different replicas at the same time. These cores commit about 3,000 writesets per second, a sixth of the target. So the
batch sizes of the target were reached by limiting batches by count only.

## The active set

Each event loop orders the replicas, and executes on the first few usable ones (`ActiveSet`). The next ones are standbys, and it
defers the links of the rest. µs per transaction with 8 replicas, in three rounds of 4 s:

| variant | total | agents | applying backends |
|---|---|---|---|
| The former biases and pacing | 871 (still compiling), 644, 724 | 215, 140, 155 | 141, 113, 126 |
| The active set, which chose 3 | 691, 582, 601 | 128, 102, 106 | 89, 77, 82 |
| And lazy replicas apply once per second | 619, 618, 592 | 114, 109, 104 | 76, 78, 75 |
| And active ones stretch their interval (**chosen**) | 572, 580, 542 | 102, 103, 95 | 56, 57, 57 |
| And work that needs a newer version prefers the first replica, by 1 ms per rank | 546, 573, 582 | 98, 101, 101 | 52, 56, 56 |
| The chosen one with exactly 2 active | 520, 517, 541 | 83, 81, 86 | 52, 50, 54 |
| With 1 active, which overflowed to both standbys | 528, 499, 543 | 86, 80, 89 | 53, 51, 56 |

- **The size follows the standing queue**, the median of the active replicas' mean queue lengths in two successive tenths of a second.
  The utilization of the agent's thread was rejected on paper: it misses long queries, disk reads and a replica's few cores.
- **The interval** of an active replica is ten times the duration of its last batch, from 2 to 20 ms. After a batch of under 4
  writesets it is the former 2 ms (see "Other loads"). Under load its batches grew to 27 writesets, and only transactions that wait start them earlier.
- **One fresh replica** gained nothing, and was not kept. The first transaction that overflows makes another replica fresh too.
  Routing only counts the time to apply the deferred writesets, so work whose required version is old goes to any active replica.
- **Between hosts** at least three are active, so that a failure finds warm ones, and a statement that usually takes over 10 ms may
  use every host. This was tested in simulations only.

## How lazy

CPU of one replica that only applies, at 3,200 to 3,700 writesets per second. Each cell has three windows of 35 or 40 s. The
figures per writeset are imprecise for the largest batches, of which a window holds three or four.

| writesets per batch | backend, µs per writeset | backend, ms/s | agent, ms/s |
|---|---|---|---|
| 27, on an active replica | 53, 52, 53 | 170, 177, 179 | |
| 300 to 430, on a standby | 29, 28, 29 | 92, 96, 96 | 70, 64, 65 |
| 2,000 | 23, 23, 24 | 73, 78, 78 | 63, 59, 57 |
| 8,000 | 21, 21, 22 | 67, 72, 73 | 77, 71, 72 |
| 16,000 | 18, 17, 18 | 57, 63, 55 | 84, 83, 74 |
| 32,000 | 14, 15, 14 | 52, 41, 51 | 88, 70, 74 |

The guess that the gain continues from 2,000 was wrong: the fixed cost of a batch is gone by then, and a row costs 6.5 µs. The cost
falls again only once a batch changes the same rows and pages several times. **Part of that is this workload**: a hold is paid or
released 10,000 writesets later. With holds of minutes, only the hot events would merge. The agent lost half of the gain, 28% of its time
in collections. Other runs, with the same replicas side by side:

| 32,000 per batch | agent, ms/s | backend, ms/s |
|---|---|---|
| As above | 81, 76, 75 | 39, 40, 39 |
| Merging while decoding (**chosen**: it ended the full collections, though not their cost) | 82, 80, 73 | 37, 42, 44 |
| And `MERGE` skips rows that have their values already (commit e603e141, removed) | 80, 78, 73 | 38, 42, 46 |
| Merging in flat arrays, `KeyIndex` (**chosen**; 2,000 per batch in that run: 52, 55 and 79, 84) | 65, 62 | 44, 45 |
| And the queued writesets share their lists of tables (not kept) | 65, 65 | 48, 56 |
| The same with 56,000 per batch | 67, 61 | 45, 34 |

The first window of the second run is void, because of the fault under "What failed". The limit is 32,000 writesets, 16 MB or 5 s, which
a replica applies in about 0.5 s. Each batch draws 70 to 100% of it, because replicas on one host would otherwise all apply at once.
A standby keeps at most 500 writesets, or 15 ms of work.

At scale 200, on 4 cores and with the chosen code, 2,000 per batch cost 23, 24 and 25 µs per writeset in the backend, and 27,000 cost 16, 16 and 17.
With the agent that is 63, 72 and 71 ms/s against 66, 62 and 67. **So the gain of the deep batch is only about 6% there**, because the agent still loses
most of it: a third of its time is collections, in a young generation of 48 MB. 98% of the seats' updates stayed HOT.

**Merging once for all replicas** was not built. The agent spends 6 to 9 µs per writeset, of which about 2.5 are merging and encoding. The backend's
14 would stay. Replicas would need common batch boundaries, so all would apply at once, and the running hash could not verify what they get.

**Other statements** were not tried again: [the earlier comparison](postgres-replay-cost.md) found 10% between all forms. The profile is
still B-tree descents, pruning and the heap update.

## The profile of a lazy replica

Scale 100 at about 2,800 writesets per second. A lazy replica took about 3.5 µs per transaction of the mix in its agent, and 4.5 in its backend.

| process | share of its samples |
|---|---|
| Backend | `_bt_compare` 9.5%, the named functions of pruning 9%, buffer lookups 3.5%, `LWLockRelease` 2.7%. Reading the array of images is about 3%, and the `ANY` of the `MERGE` 1%. |
| Agent | Collections 26%, of which full ones 11%; decoding, merging and sorting 17%; waiting for events 10% |

Updates are already sorted, and need one index probe each. So other parameter formats could save 3% of the backend at most, and a parser without
allocations 2% of the agent. Neither was built. Sorted insertions were rejected, because they would change the order in which a scan returns rows.
The kernel offered no huge pages for shared memory.

Four lazy agents ran side by side with other heaps, and a limit of 12 s that gave them the batches of the full-size job. One run, in about 115 s:

| heap; young generation | young collections, ms | full ones, ms | longest young one, ms | agent's µs per transaction, in four parts of the run |
|---|---|---|---|---|
| 128 MB; 48 MB | 1,172 | 756 | 54 | 4.27, 3.70, 3.68, 3.37 |
| 256 MB; 48 MB | 1,182 | 289 | 46 | 3.48, 3.27, 3.23, 2.51 |
| 256 MB; 128 MB | 945 | 143 | 111 | 3.56, 3.29, 3.22, 2.98 |
| 384 MB; 256 MB | 407 | 0 | 84 | 2.78, 3.15, 3.07, 2.91 |

The queue survives its collections unless the young generation outlasts a batch. [The options](local-jvm-options.md) have the chosen size.

## Idle traffic

A replica without work woke 600 times per second: for heartbeats to each event loop, the progress reports of three certifiers, its own
timers and the probe of its server. On a lazy one, all have an interval of 100 ms. With 16 replicas, alternate ones had the change
(heartbeats were at 100 ms and probes were skipped on all):

| | agent, ms/s | context switches per second |
|---|---|---|
| Without | 86, 76, 74, 76, 67, 63 | about 600 |
| With | 56, 52, 60, 53, 49, 48 | 290 |

The skipped probes and the slower heartbeats were not measured alone. One heartbeat per dispatcher instead of one per loop would need a hop between loops, for 60 packets per second. It was not built.

## The cost of one more replica

All CPU of the replicas that a larger cluster adds, divided by the rate. The totals of clusters of different sizes were not compared.

| | µs per transaction |
|---|---|
| Before: replicas 5 to 8 of 8, at 12,900 per second | 33, 27, 24, 18 |
| After: the mean of replicas 5 to 16 of 16, at 17,400 to 18,900 per second, in five windows | 6.4, 6.6, 5.7, 5.9, 6.3 |

The aim of 5 is missed. About 1 µs of it is fixed cost, which shrinks with the rate. On 32 cores at 60,000 to 71,000 per second, the applying backends of
16 replicas still took 81 to 100 µs, more than these figures predict. Contention for memory and parallel apply on starved cores are suspects, and neither was checked.

## Other loads

The former routing and pacing against the chosen ones, with 4 replicas, on a busy machine and while still compiling:

| | former | chosen |
|---|---|---|
| Mean latency at 1,000 per second, ms | 2.2, 3.9, 2.1 | 4.1, 2.0, 1.5 |
| Interactive transactions that waited for apply | 0% | 43%, 3%, 2% |
| `browse`, per second | 10,800; 17,900; 20,800 | 15,100; 23,100; 23,700 |

A batch that the machine had delayed stretched the interval at light load too. The limit of 4 writesets was added for that, and was not measured again.
`counter`, 3 replicas and the simple protocol were not compared.

## Failover

One run with 5 replicas on 4 saturated cores, 48 connections in a closed loop, and exactly one active replica. No transaction failed.

| killed | committed in the last second before, and in the following ones | worst update p99 |
|---|---|---|
| The active replica | 8,900; then 1,800, 1,800, 2,900, 3,200, and 5,700 after 11 s | 545 ms |
| Then all but the lazy one, whose batches had 27,000 writesets | 5,700; then 700, 1,900, 4,600, 5,800 | 1,139 ms |

The backlog cost about a second. The longer loss is most likely the price of packing itself: a standby has compiled little of the code that executes.
A run with 16 replicas in an open loop is void, because it never left its cold start on a machine with a load average of 110.

## Lag

A fixed allowance for idle replicas hid that much real lag, and turned into lag at the first transaction. The agent now reports
how long it has actually deferred its oldest unapplied writeset (`ApplyLag`), and dispatchers and metrics subtract that. So lag starts when a
batch is due. Admission control ignores lazy replicas, which cannot serve fresh reads soon. A cutover and `skip-version` wait until all replicas
have a version, so their polls end the laziness for 10 s.

## What failed

The permits of contended rows were hashed over all hosts, so their holders would have waited for a lazy replica's backlog. They now use the first three replicas.

With 16 replicas on 10 cores, the active set wandered over all of them for two minutes, and none became lazy: 652 to 804 µs, against 425
afterwards. The avoidance of a [slow replica](slow-replicas.md) only ever grew, up to 2 s, in which 200 pings are sent. On a saturated host one of these
is always slow, and each replacement was cold and therefore slower still. Each fast ping now shortens the avoidance by a sixteenth.
