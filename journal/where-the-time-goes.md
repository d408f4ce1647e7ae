# Where the time goes in the on-sale

## Method

The full-size job is 16 PostgreSQL replicas, scale 200 and 512 connections in a closed loop with `--open-holds 4000`, all on one
32-core VM. `scripts/account-time.py` reads each thread's running and runnable time from `schedstat`, and the stages from the
metrics. The hosts are shared and differ: one build made 33,000 per second on an older host with 4.5 stolen cores, and 71,000 on a
newer one with 0.7. So only alternating runs compare.

The job is a stream of requests and has no phases that machines finish. The tables therefore give the typical and the slowest 1% of
requests, and the replicas' lag shows which nodes are last.

## The limit

| part | µs per transaction | how it was counted |
|---|---|---|
| Driver | 37 | Its lowest measured cost. Two thirds are the kernel's. |
| Dispatchers | 35 | 1.34 round trips to the client, each a `recv` and a `send` through the loopback stack: half of their lowest measured 68 |
| Execution, with the agent | 30 | Estimate: 0.55 statements that no cache answers, at the 50 to 60 µs of a hot backend with shared round trips |
| Certifiers | 10 | [Estimate](one-machine-tuning.md#roofline) |
| Apply | 51 | 0.2 writesets, 16 times, at the [16 µs](lazy-replicas.md) of the deepest batch on a quiet core |
| **Sum** | **163** | **196,000 per second** on 32 full cores |

## Before the work on goodput (04edcc52)

Three runs, alternately with the peer. The host stole 5.6 and 6.0 cores from the first pair, and 3.5 from the peer's second run.

| | lazyrep | `remote_apply` |
|---|---|---|
| Per second | 29,572; 42,260; 45,373 | 43,273; 52,384; 65,855 |
| µs per transaction | 623; 503; 479 | 414; 391; 356 |
| Last run: reads, p50 and p99 in ms | 7.5, 27.8 | 0.4, 5.5 |
| Updates | 18.0, 59.3 | 35.9, 49.9 |
| `pay`, the slowest kind | 33.0, 64.3 | 37.5, 51.7 |
| Cores computing (user); in the kernel, mostly sending; idle with disk requests; idle | 14.1; 7.9; 0.3; 6.4 | 14.5; 9.1; 0.0; 7.5 |

That is 4.3 times the limit. The remaining 3 cores are interrupts and processes that the script does not attribute.

| lazyrep's last run | µs running | of it user | µs runnable | busiest thread |
|---|---|---|---|---|
| Driver | 58 | 22 | 105 | 1% |
| Dispatchers | 109 | 55 | 36 | 74% |
| Certifiers | 45 | 21 | 44 | 43% |
| Agents | 87 | 61 | 299 | 59% |
| Executing backends | 122 | 99 | 180 | 4% |
| Applying backends | 52 | 47 | 28 | 44% |

A transaction took 11.3 ms on average. It waited 1.8 ms for its barrier, 6.4 ms for replicas and 0.8 ms for certification (4.2 ms in
each fifth one). The slowest 1% are `pay` and `refund`, which queue at a replica three times and are then certified.

## Question for a second machine

After the row cache, shared backends and lazy replicas, the closed loop made 49,000 to 59,000 and left 6 to 9 cores idle. Runs on ten
cores have other batch sizes and did not show why. Which stage limits the full-size job, and what do its threads execute? That needed
profiles of one otherwise idle 32-core machine.

**The dispatchers' event loops were the serial stage.** Pinned to six cores, the busiest ran 80% of the time. Unpinned, each ran 50%
and was runnable for another 37%. A third of their samples is `send`, and no method of ours has 2%.

| placement, switched in one warm cluster | per second | steal |
|---|---|---|
| None | 60,142; 61,574; 68,242 | 0.1 or less |
| None, with short scheduler slices for the loops | 52,450; 63,720 | 0.1 or less |
| Dispatchers on 10 cores, all replicas share 15 | 18,867; 29,908 | 0.4 or less |
| The same, but five replicas share 10 cores and the rest 4 | 49,950; 80,767 | 0.2 or less |
| The same, but four replicas have 3 cores each | 78,520; 84,456; 93,177 | 0.2 or less |

**The last row is void as a result.** In its next run, two of the twelve replicas on the four shared cores had applied 618,000 and
777,000 of 1,988,000 versions. Admission ignores replicas without transactions, and the driver checks replicas only at the end, so
nothing reported it. They used 0.14 cores each although their cores had time left: this kernel leaves most of a shared affinity set
idle. At 04edcc52, [eleven replicas lagged too](#after-it-e08fef65), and so may those of all earlier figures with this placement.
The script now prints the lag.

With one core for each two lazy replicas, the lag that the load had left stayed between 390,000 and 480,000 versions:

| dispatchers' cores; busy replicas' cores; lazy replicas' cores | per second | steal |
|---|---|---|
| **8; four times 3; 6 (chosen)** | 53,493; 60,260; 71,254 | 3.1; 1.9; 0.7 |
| 10; four times 2.5; 6 | 54,849; 60,460; 74,448 | 1.8; 1.6; 0.3 |
| 10; five times 2; 6 | 57,494; 56,978; 65,990 | 2.0; 1.8; 0.5 |

The first two are equal within the noise, and the first shares no core between busy replicas. Its cost is that the replica which
replaces a failed one has half a core. A cluster that tests failover at its peak should set `node.pin_local_cores=false`.

## After it (e08fef65)

Three rounds of the old build, the peer and the new build, in that order. Only the third round had no steal. The closed loops have
45 s of warm-up and last 11 s. Goodput is `--goodput --open-holds 2000` with steps of only 5 s. No run had an anomaly. The peer's
processes are not pinned.

| | 04edcc52 | `remote_apply` | e08fef65 |
|---|---|---|---|
| Stolen cores in the closed loop | 14.6; 0.0; 0.0 | 17.9; 8.4; 0.0 | 15.9; 1.0; 0.0 |
| Closed loop, per second | 12,246; 46,205; 47,600 | 14,850; 38,779; 68,419 | 8,365; 48,529; 65,538 |
| µs per transaction | 1,107; 451; 458 | 635; 468; 346 | 1,742; 448; 379 |
| Versions that the last replica lacks, in thousands | 94 of 95; 352 of 353; 380 of 381 | none | 0 of 70; 52 of 396; 114 of 599 |
| Goodput | not run | 2,427; 12,207; 52,961 | 299; 42,157; 46,925 |

**The old build's rate is that of five replicas:** the other eleven had applied almost nothing of the run. With half of the cores
stolen, the new build is the slowest of the three. In the third round it is at 3.0 times the limit, and 0.96 of the peer's rate.

| the third round | driver | dispatchers | certifiers | agents | executing | applying |
|---|---|---|---|---|---|---|
| µs running | 49 | 97 | 24 | 60 | 54 | 91 |
| Of it user | 20 | 55 | 14 | 47 | 49 | 86 |
| µs runnable | 454 | 21 | 49 | 95 | 38 | 116 |
| Busiest thread | 1% | 73% | 33% | 54% | 14% | 50% |

17.9 cores computed, 7.2 were in the kernel, 0.1 waited for the disk and 5.8 were idle. The p50 and p99 were 4.0 and 18.2 ms for
reads, and 16.5 and 45.7 ms for updates. A barrier took 3.0 ms on average, and certification 5.4. The last replicas are lazy ones that
share a core: at this rate six cores barely carry twelve of them, and 11 s do not show that their lag stays bounded.

## Release 0.2.0 (06672a8e)

[Performance](../docs/performance.md#one-machine) has the command and the three rounds. This is the last and quietest closed loop, with 0.1 stolen cores.

| question | measured |
|---|---|
| Rate, against the limit of 196,000 | 64,014, so it takes 3.1 times as long. That round's goodput takes 4.7 times. |
| The typical request and the slowest 1%, ms | Reads 3.6 and 22.5; updates 17.9 and 47.5; `pay` 27.7 and 52.7 |
| Cores computing; in the kernel, mostly sending; waiting for the disk; idle | 17.9; 7.5; 0.1; 5.2 |
| What a request waits for, mean ms | Its barrier 2.9; each of its 0.5 requests to replicas 4.6; an update's certification 5.5, of which 1.9 precede the replication |
| Thousands of versions that the replicas lack, of 520: half; 90%; the last | 65; 146; 167 |
| Why the last are last | Twelve lazy replicas have half a core each, and use 0.45 to 0.49. The four active ones use 2.2 of their 3, and lack nothing. |

| µs per transaction | driver | dispatchers | certifiers | agents | executing | applying | all, with other processes |
|---|---|---|---|---|---|---|---|
| The limit | 37 | 35 | 10 | with executing | 30 | 51 | 163 |
| Round 1 | 54 | 104 | 32 | 68 | 67 | 112 | 439 |
| Round 2 | 58 | 110 | 32 | 73 | 71 | 114 | 462 |
| Round 3 | 51 | 95 | 25 | 62 | 62 | 96 | 395 |
| Of it user | 20 | 53 | 15 | 48 | 53 | 91 | 278 |
| Runnable | 463 | 24 | 54 | 96 | 54 | 115 | 820 |
| Busiest thread | 1% | 71% | 33% | 53% | 5% | 49% | |
| The peer's round 3 | 67 | | | | 227 | 67 | 361 |

Round 3 is no better than the quiet round of e08fef65. The two builds did not alternate on one host, so these runs show neither the gain of
huge pages and block loads, nor the cost of reserved backends.

These are the open-loop steps in their order, as thousands offered per second, and the p99 of reads and of updates in ms:

| | steps |
|---|---|
| lazyrep, round 1 | 39.6: 11.6/31.8; 23.8: 5.9/13.5; 31.7: 223.2/55; 27.7: 242.7/189.6; 25.7: 5.6/13.4; 26.7: 7.2/18.6; 30.0: 6.1/14.3; 10.0: 4.6/10.9 |
| lazyrep, round 2 | 31.6: 10.4/29.1; 19.0: 6/14.2; 25.3: 6.1/14.6; 28.5: 7.8/20.9; 30.1: 7.3/16.8; 30.9: 7/16.5; 30.0: 6.8/16.3; 10.0: 4.5/11 |
| lazyrep, round 3 | 29.8: 8.7/20.1; 35.8: 10.5/24.2; 42.9: 15/36; 39.3: 9.2/24.2; 41.1: 8.7/20.5; 42.0: 8.5/19.7; 30.0: 6.5/14.6; 10.0: 4.1/9.7 |
| remote_apply, round 1 | 44.3: 54.7/159; 26.6: 2.6/114.7; 16.0: 4.4/98.3; 9.6: 2/90.9; 5.7: 1.4/6.4; 7.7: 1.4/6.2; 8.6: 1.9/66; 8.1: 1.3/5.4; 8.4: 1.5/83.2; 30.0: 2/120.1; 10.0: 1.5/112.1 |
| remote_apply, round 2 | 52.7: 2.4/18; 63.2: 4/162.3; 57.9: 3/44; 55.3: 3.8/53.6; 54.0: 3.2/112.2; 30.0: 2/10.2; 10.0: 1.3/5.2 |
| remote_apply, round 3 | 46.8: 2.9/26.6; 28.1: 2/7.9; 37.4: 2.2/13.2; 42.1: 2.3/22.2; 44.4: 1.9/14; 45.6: 2.1/12.5; 30.0: 1.7/6.5; 10.0: 1.2/4.6 |

### Lag in the goodput search

The search used to ignore lag. The growth of the lag during a step cannot decide, because a lazy replica's lag swings by 32,000 versions
with each batch. The search now rejects a step that ends more than two batches behind. No step above came near that: latency ended each search.

### Other loads against the last release

Three alternating runs with 3 replicas, scale 50 and no pinning, of 4 to 7 s each. ee10cff4 precedes huge pages, block loads and reserved backends.
The host took up to 5.3 cores in the first three rows, more often from the old build, and up to 2.5 in the fourth.

| | c02c6b92 | ee10cff4 |
|---|---|---|
| On-sale, 256 connections, per second | 34,478; 30,404; 32,121 | 55,764; 54,388; 66,708 |
| With the simple protocol | 10,827; 19,168; 20,519 | 23,181; 25,661; 28,387 |
| `browse` | 71,259; 79,897; 87,525 | 83,376; 92,368; 117,297 |
| On-sale, 16 connections | 10,990; 12,642; 15,239 | 12,372; 12,731; 14,556 |
| Its update p50, ms | 3.4; 2.8; 2.6 | **4.1; 3.9; 3.4** |
| On-sale, 1 connection | 724; 956; 1,228 | 956; 926; 1,316 |
| 500 per second: read p50, ms | 1.55; 1.43; 1.31 | 1.17; 1.14; 1.14 |
| Update p50, ms | 4.65; 4.28; 3.78 | 4.27; 4.28; 4.41 |
| `counter`, 64 connections | 5,797; 6,284; 7,656 | 6,344; 6,711; 6,544 |

The updates of 16 clients are a millisecond slower, and the cause is unknown. I first blamed pacing, whose intervals are 0 with so few connections per event loop.

## What stands in the way

- **Apply, 16 times.** It is the largest part with the dispatchers. A lazy replica needs about 30 to 40 µs per writeset here, twice its
  cost on a quiet core. Its samples are B-tree comparisons, pruning, buffer lookups and new pages, so memory is the likely reason.
  At 06672a8e, six cores did not carry twelve such replicas even at 51,000 per second.
- **The p99 of updates** ends the search, at half to two thirds of the closed loop's rate. Its median is only 5 to 8 ms there. Two steps had stalls
  of over 200 ms, which were not traced.
- **Latency, not cores.** 512 connections need a mean of 5.7 ms for 90,000 per second. Barriers took 2 to 3 ms also without pacing,
  because a loop answers a round's waiters one by one, at about 25 µs for each `send`.
- **The idle cores** are the slack of the shares. Sharing them made things worse, as above.

## Tried without a gain

| change | result |
|---|---|
| Transparent huge pages for heaps and `malloc` | 48,313 against 48,832, one run each |
| JDK 25 with compact headers | 54,665 against 51,129, one run each; within the range of 51,000 to 59,000 that four unpinned runs had |
| Six loops for each dispatcher instead of four, unpinned | 54,461 against 51,129, one run each |
| Lazy replicas on all cores at idle priority | 20,000 to 27,000 on a host with steal. Each node is its own scheduler group, so the priority has no effect. |

Five other placements were compared in one warm cluster, with more cores for the certifiers, the driver, the dispatchers or the lazy replicas.
The host stole 1 to 19 cores, and the rates of 5,000 to 42,000 followed that alone. So the comparison is void, and the placement stayed.
On that host the search found 6,945 per second, and 5,341 for the peer.

[Huge pages and io_uring](dispatcher-cost.md#jvm-and-transport) were later measured side by side. The AOT cache was not tried. A dispatcher's initial heap rose to 256 MB, because its old generation was nearly full at
128 MB and full collections of 83 to 118 ms had been seen. That change was not measured alone.

Wrong guesses: that lazy apply had doubled the cost of apply, when it had only been measured with replicas that kept up for the first
time; and that pacing explained the barrier's 3 ms.

## The last changes, alternately

Three alternating rounds of 657a9af4, which has the product code of e08fef65, and 8da6f017. Huge pages, block loads and reserved backends together show no gain
in the closed loop. Each open-loop run had a new driver, with only 5 to 10 s of warm-up, and its stalls were not traced. No run had an anomaly.

| | 657a9af4 | 8da6f017 |
|---|---|---|
| Seconds of CPU that the host took | 15; 4; 157 | 44; 110; 223 |
| Closed loop, per second | 56,747; 60,560; 59,686 | 53,439; 63,148; 54,043 |
| µs per transaction | 403; 418; 391 | 449; 392; 437 |
| 35,000 offered: p99 of reads/updates, ms | 16/29; 8/19; 117/69 | 576/343; 1,077/663; 22/41 |
| 45,000 offered | 613/50; 1,760/197; 1,633/222 | 1,281/472; 2,142/298; 229/30 |
