# Goodput on separate machines

## Question

The row cache, lazy replicas with a small active set, shared backends and pacing were all tuned on one machine, where a round trip takes
0.1 ms and all nodes share the cores. Do their gains hold between hosts, with a round trip of 3 ms? One machine cannot answer that: it
has no 64 cores for replicas, and every rule that depends on the host of a replica was tested only in simulations.

The target is a goodput of 120,000 per second at a p99 of 100 ms on 16 four-core replicas. c1b740d made 70,000.

**Answer: the target is missed, and a gain in goodput is not established.** The cluster now commits 100,000 to 110,000 per second, which took
eight-core replicas before. But no rate met the limit in every run, because the hosts took too much CPU from the VMs.

## Method

16 replicas and 3 certifiers have four-core VMs. Each of 12 eight-core client VMs runs a dispatcher on four cores, and a driver with 600 connections
on the others. PostgreSQL 15, Java 17, scale 200, TLS, and 4,000 open holds in all unless a row says otherwise. The network is a tunnel on the VMs' cores,
with a round trip of about 3 ms. Latencies are p50/p99 in ms, from the merged histograms. CPU is from `schedstat`, in µs per transaction.

**Steal decides the p99.** A client VM lost up to 5.3 of its 8 cores, a certifier up to 2.9 of 4, and a replica up to 2.3. A quiet VM often became a noisy
one within five minutes. One such client has 8% of the transactions, and so sets the p99 of all. I replaced the noisiest VMs four times. For the final runs there
were 16 client VMs, and each run used the 12 with the least steal just before it. So the VMs are better than a random draw.

Some drivers missed their start, and the tables give the rate that was then offered. Two runs of the peer are void for that reason. The very first run is void too: it reported
`wrong_final_order`, because my script emptied the tables for the next run before a slow driver had checked them. No other run had an anomaly.

## What only hosts showed

Each switch alternated in one warm cluster, in windows of 6 or 8 s.

### The leader sent every writeset to every dispatcher

Barriers carry the rows for the row cache. With 12 dispatchers at 100,000 per second that was 115 MB/s, which a loopback interface had hidden.
`RowCompressor` now compresses each block of rows once for all of them. A dispatcher still gets every row after its last barrier, or else empties
those scopes. `RowCompressorTest` fails if a block is omitted, and `CertifierScenarioTest` if the client does not decompress.

| offered | rows | leader's output, MB/s | mean barrier, ms |
|---|---|---|---|
| 92,000 | Plain | 98; 98; 98 | 9.4; 8.9; 10.2 |
| | **Compressed** | 45; 46; 46 | 9.5; 8.7; 8.9 |
| 110,000 | Plain | 122; 129; 124; 124 | 13.6; 13.0; 15.3; 11.4 |
| | **Compressed** | 54; 58; 56; 57 | 14.4; 12.9; 12.2; 9.1 |

The leader's CPU did not change, and a dispatcher's rose by 0 to 8 µs. Wrong guess: that the bytes explained the barrier's 9 ms. The tunnel has packets of
60 KB, so it charges by the packet, and the leader still handles 20,000 a second each way. What is gained is half of a gigabit link.

### Every event loop talked to every replica

At 24,000 per second six replicas were active, and from 46,000 all 16. So lazy apply gains nothing near the peak. 576 links then carried small packets, and 100
heartbeats a second each. `ReplicaSubset` gives each dispatcher a range of at least four active replicas. It changes only routing, on which no guarantee depends.

| offered | replicas of a dispatcher | µs of dispatchers, agents, execution and tunnels | mean time on a replica, ms |
|---|---|---|---|
| 92,000 | All | 506; 503; 501 | 6.2; 6.0; 5.3 |
| | Four | 486; 476; 460 | 6.1; 4.9; 4.5 |
| | Four others for each event loop | 494; 484; 449 | 5.2; 4.8; 5.4 |
| 100,000 | Four | 437; 447; 444 | 4.8; 5.0; 5.5 |
| | Two | 435; 449; 440 | 5.7; 5.6; 6.1 |
| 110,000 | All | 456; 442; 445; 440 | 8.1; 11.2; 8.7; 7.6 |
| | **Four, and the first three as standbys** | 441; 425; 416; 425 | 7.7; 9.2; 7.5; 7.6 |
| | Four, without those standbys | 445; 422; 422; 428 | 7.9; 8.3; 7.1; 9.8 |

That is about 4% of the CPU and a millisecond. The caches were still filling, which accounts for about 1%. The noise hides any effect on the p99.

### No gain

| change, at 100,000 | mean barrier, ms | mean certification, ms | certifiers, µs |
|---|---|---|---|
| None | 10.1; 9.6; 10.0 | 12.9; 11.6; 11.9 | 24; 22; 22 |
| Barrier rounds 3 ms apart | 12.7; 8.1; 11.5 | 14.7; 9.2; 11.5 | 23; 21; 22 |
| Log entries 5 ms apart | 13.3; 8.9; 12.7 | 17.8; 13.8; 16.5 | 19; 19; 19 |

So pacing needs no other limits between hosts. [Mirrors](cold-nodes.md#on-separate-machines-no-gain) gained nothing, and were removed. In these runs, routing moved the load off the replicas
that had lost about two cores. Such a replica fell behind by up to 262,000 versions, and its lag is not bounded while that lasts.

## All runs

"Best" and "worst" are the update p99 of single drivers. Steal is the most that a client VM and a certifier lost, in cores. No transaction failed unless the row says so.

| build | offered | seconds | reads | updates | best; worst | steal | note |
|---|---|---|---|---|---|---|---|
| 657a9af4 | 75,000 | 15 | 10/948 | 31/495 | 81; 1,695 | 2.4; 0.5 | |
| | 100,000 | 20 | 11/718 | 51/942 | 312; 1,045 | 2.2; 0.2 | Still compiling |
| | 100,000 | 30 | 11/1,700 | 36/225 | 90; 362 | 2.4; 0.1 | No open holds |
| The switches above | 92,000 | 96 | 9/85 | 30/142 | | 3.1; 0.9 | |
| | 100,000 | 72 | 10/877 | 33/230 | 67; 614 | 4.2; 0.4 | No open holds. Five drivers met the limit. |
| | 110,000 | 96 | 11/10,011 | 39/4,317 | 103; 5,792 | 4.3; 2.9 | 0.6% timed out |
| 06672a8e | 46,000 | 15 | 15/63 | 51/192 | 179; 219 | 1.8; 0.5 | A backup's copies, and a handover |
| | 50,000 | 15 | 10/1,133 | 33/268 | 68; 613 | 3.6; 0.3 | Five dispatchers had restarted. |
| | 50,000 | 15 | 7/33 | **26/87** | 49; 123 | 2.3; 2.1 | |
| | 50,000 | 15 | 8/174 | 29/278 | 48; 477 | 4.2; 0.5 | After the rolling restart |
| | 60,000 | 15 | 8/44 | 27/104 | 48; 187 | 2.3; 1.7 | |
| | 60,000 | 15 | 10/41 | 35/120 | 99; 170 | 1.9; 0.9 | A handover |
| | 60,000 | 15 | 10/59 | 32/147 | 78; 220 | 2.9; 0.8 | After the rolling restart |
| | 64,000 | 15 | 11/45 | 38/119 | 83; 190 | 2.5; 0.5 | |
| | 70,000 | 15 | 6/32 | **24/79** | 55; 144 | 2.0; 0.3 | No replica lagged by over 2,000 versions. |
| | 70,000 | 15 | 7/64 | 28/141 | 78; 256 | 3.6; 1.9 | |
| | 70,000 | 15 | 14/181 | 51/243 | 161; 351 | 2.7; 1.8 | A minute after the rolling restart |
| | 80,000 | 45 | 9/1,081 | 35/231 | 120; 862 | 3.4; 0.8 | A handover; two nodes were profiled. |
| | 90,000 | 15 | 11/732 | 52/244 | 186; 415 | 2.6; 1.8 | |
| | 90,000 | 15 | 9/1,923 | 43/213 | 150; 343 | 3.0; 1.4 | |
| | 100,000 | 15 | 9/8,008 | 43/2,355 | 148; 2,644 | 4.6; 0.2 | No open holds; 96,300 committed |
| | 110,000 | 15 | 11/10,035 | 3,514/9,191 | 3,277; 9,388 | 3.9; 1.6 | No open holds; 105,600 committed, and 0.4% timed out |
| The peer | 12,000 | 15 | 4/54 | 30/125 | | | Its primary lost no core. |
| | 20,000 | 15 | 3/57; 5/67 | 56/416; 48/228 | | | It lost 0.7 and 0.1. |
| | 30,000 | 15 | 5/78; 4/55 | 1,770/8,987; 335/1,508 | | | It lost 1.5 and 0.7. |

Between about half of the runs, a script freed the seats that open holds had left, which also emptied the row caches. The peer has an eight-core primary, six
standbys on the replicas' VMs, and the settings of `scripts/remote-apply-peer`, with 4 GB of buffers, lz4 and no TLS. It has 32 cores against lazyrep's 76 and its dispatchers,
because no larger VM was available for its primary, and [15 standbys were slower](separate-machines.md#the-peer).

At 300 per second, the medians were 3.8 ms for `section_map`, 8.1 for `hold` and 17 for `pay`. The peer's were 3.2, 23 and 37, while its primary had about two cores of steal.

**A suspicion.** The executing backends of 06672a8e cost 87 to 109 µs at 80,000 to 110,000, against 63 to 76 before it at 92,000 to 110,000. At 110,000 it throttled updates, and the earlier
build did not. In between came the reserved backends of shared transactions and the loads of adjacent scopes. The builds ran on other VMs and did not alternate.

## Where the time goes

The job is a stream of requests, so the table gives the typical and the slowest 1% instead of phases.

| 06672a8e | 70,000, the run within the limit | 110,000, saturated |
|---|---|---|
| Cached read; `hold`; `refund`, the slowest kind | 6/27; 18/49; 43/98 | 10/10,027; 3,449/9,134; 3,645/9,314 |
| Mean wait for admission; the barrier; a replica; certification, ms | 0; 6.1; 4.6; 9.7 | 37.5; 10.6; 58.8; 12.6 |
| µs of drivers; dispatchers; certifiers | 171; 241; 36 | 129; 200; 24 |
| µs of agents; execution; apply | 126; 111; 148 | 84; 109; 95 |
| µs of the tunnel's process, without its kernel threads | 147 | 91 |
| A replica's cores: computing; kernel, mostly sending; disk; idle; stolen | 1.4; 0.9; 0.0; 1.4; 0.2 | 1.6; 1.1; 0.0; 0.8; 0.6 |
| A certifier's | 0.7; 1.3; 0.1; 1.7; 0.2 | 0.6; 1.2; 0.1; 1.4; 0.7 |
| A client VM's | 1.3; 1.7; 0.0; 4.1; 0.8 | 1.8; 2.0; 0.0; 2.9; 1.3 |

**The limit** is about 130,000 per second. One backend applies on each replica, at 38 µs per writeset (0.75 cores for 19,500), so it ends at 26,000 updates. The saturated rate is 0.8 of that,
and the best run within the latency limit 0.54. The latency's floor is that of light load, and the loaded medians are 1.6 to 2.5 times it. The slowest 1% are the clients of the VM with the most steal, and on the others
`pay` and `refund`, with seven round trips each.

What stands in the way:

- **Steal on client VMs.** A dispatcher cannot move its clients, and a pool does not leave a slow one. Nothing in the product hides that, unlike a slow replica or leader.
- **Apply.** 120,000 needs 0.9 of one core on every replica, which leaves no slack for a pause. Two lanes were not tried again.
- **The leader's packets.** Almost every writeset arrives in a packet of its own, from one of 36 event loops. One sender for each dispatcher was not built.

## Disturbances

One run of 230 s at 38,500 per second, which is 55% of the best goodput. 70% was planned for a goodput of 60,000, and one driver missed its start. No zones were configured. **The control failed:** before the
first fault the update p99 was 180 to 340 ms in every second, and it was within the limit in 15 seconds of the run. So no scenario can count as met for latency. The table has the worst second's update p99 of all clients,
and in parentheses that of the median driver. A fault lasted 6 to 9 s.

| fault | the 4 s before | the first 2 s | the next 6 s | |
|---|---|---|---|---|
| The leader's packets are 20 ms late | 225 (154) | 260 (218) | 360 (252) | Missed: it handed over after 5 s. |
| A replica's are | 299 (183) | 229 (110) | 338 (169) | No visible effect |
| A follower's disk is limited to 100 operations per second | 326 (144) | 233 (195) | 315 (221) | Missed; the other follower had steal. |
| Power loss of a replica | 218 (86) | 210 (98) | 428 (109) | It served 14 s after its start. |
| The leader is killed | 224 (174) | 289 (204) | 332 (211) | Each second committed the full rate. |
| The leader has half of its CPU | 157 (105) | 276 (211) | 319 (227) | Missed, although it handed over after 1 s |
| A follower has | 103 (89) | 190 (154) | 289 (266) | Missed; the other follower had steal. |
| A replica has | 163 (120) | 158 (95) | 212 (88) | No visible effect |
| A replica is paused | 185 (90) | 104 (82) | 152 (96) | No visible effect |
| An applier is paused for 3 s at a time | 144 (63) | 113 (62) | 109 (61) | No visible effect |
| A dispatcher is killed | 206 (103) | 162 (117) | 188 (116) | 265 commits had an unknown outcome. |
| The leader, 6 replicas and 5 of 16 dispatchers are killed | 196 (126) | 7,733 (326) | 7,700 (369) | Missed: 1,326 unknown outcomes, and 20 s until the moved clients' backlog was gone |

No transaction failed that could be retried, there was no anomaly, and `verify` then found the 16 replicas identical. The clients of a killed dispatcher moved to one neighbor, whose load doubled.

`burst` offered 33,600 reads and 42,000 updates per second for 10 s. About 20,000 updates were admitted, and read p99 was 196 to 385 ms, which **misses** the limit. The median driver was within it 2 s after the end.

**A rolling restart misses it too.** At 42,000 per second, all 35 nodes restarted in 303 s, each as soon as the previous one was healthy. There was no anomaly.

| nodes | seconds | update p99 of the median driver | worst p99 of all clients | failures |
|---|---|---|---|---|
| Certifiers | 26 | 73 to 352 | 1,376 | None |
| Replicas | 196 | 49 to 145 | 618 | None |
| Dispatchers | 80 | 66 to 504 | 10,486 | 9,173 timeouts; 3,137 updates got 57P01, which the driver counts as an unknown outcome |

Each dispatcher's 600 clients log in to a neighbor at once, and about 5 s later move again, to a cold one. The [advice](../docs/operations.md#change-the-cluster-under-load) to wait between dispatchers stands.
