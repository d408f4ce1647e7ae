# The shorter path and parallel apply on separate machines

The method is in [the earlier figures](figures-of-formats-3-and-4.md#separate-machines). Every row is one run of 12 to 16 s,
with p50/p99 in ms. The hosts were busy and varied from minute to minute, the data grew from run to run
unless a row says "fresh", and a restart left cold JVMs. So only differences of a factor of two count, and
the single gains of speculation, early snapshots, the commit preview and shared barriers are **not
established** here. They were [measured later](designs-measured-alone.md). No run had an anomaly.

## Four-core replicas

| build and settings | dispatchers | offered | reads | updates | note |
|---|---|---|---|---|---|
| `0a32697`, fresh | 6 | 60,000 | 13/42 | 33/94 | |
| `95f3304`, the correctness fixes, fresh | 6 | 60,000 | 15/60 | 35/128 | The same CPU within 6%; more steal |
| `f5f08fb`: commit preview, shared barriers, overlapping entries | 6 | 60,000 | 15/51 | 38/105 | The leader had 0.6 cores of steal |
| | 6 | 90,000 | 197/2,140 | 70/240 | Dispatchers saturated |
| `e58798b`: early snapshots, lanes by batch size, fresh | 10 | 60,000 | 16/91 | 32/169 | |
| | 10 | 70,000 | 28/75, 29/79 | 70/147, 70/142 | Execution 1.0 cores; leader steal 0.8 |
| | 10 | 100,000 | 117/2,193 | over 10,000 | |
| `2b527f2`, one lane, one entry in flight, after a restart | 10 | 70,000 | 30/169 | 6,857/10,224 | False disk signal; a backup |
| The same with 8 entries in flight | 10 | 70,000 | 12/72 | 33/135 | A backup |
| The same without speculation | 10 | 70,000 | 14/39 | 33/76 | Execution 0.66 cores |
| `6e2b851`, lanes, after a restart | 10 | 70,000; 90,000 | 21/84; 40/313 | over 8,000 | Execution 1.2 to 1.4 cores |
| The same without speculation | 10 | 90,000 | 5,026/9,052 | over 10,000 | |
| One lane, after a restart | 10 | 70,000; 90,000 | 42/285; 14/82 | 6,087/10,265; 455/5,878 | A backup |
| `4206850`, lanes in a lasting backlog, after a restart | 10 | 60,000 | 26/166 | 1,473/9,699 | False disk signal |
| `0a32697`, fresh | 10 | 60,000; 80,000; 100,000 | 18/81; 25/86; 63/1,268 | 52/161; 69/170; 764/2,157 | |
| `3f7fa82`, one lane, niceness, fresh | 10 | the same | 11/49; 13/572; 20/1,647 | 31/113; 37/621; 152/9,921 | Up to 3.6 cores of steal on a client |
| The same, 40 s with open holds and a forgotten transaction | 10 | 60,000 | 9/25 | 26/58 | No second over the limit |
| `6104831`, 60 ms of lag, new VMs, fresh | 10 | 60,000; 80,000; 100,000 | 10/44; 16/299; 39/672 | 34/114; 47/303; 91/855 | Both followers had 0.6 to 1.5 cores of steal |

`burst` and the light load ran on `3f7fa82`. At light load `95f3304` had medians of 7.4 ms for a read, 13.9 for
`hold` and 24.8 for `pay`, so speculation saves the read its round trip, and the updates gained little.

## Eight-core replicas, 14 dispatchers

| build and settings | offered | reads | updates |
|---|---|---|---|
| `3f7fa82`, fresh | 84,000; 126,000 | 12/53; 40/1,708 | 33/1,810; 4,964/10,043 |
| `target_lag_ms = 60` | 84,000; 112,000 | 9/34; 12/44 | 24/78; 30/95 |
| The same with one lane, after a restart | 112,000 | 44/3,506 | 2,753/7,803 |
| `6104831`, after a restart | 84,000; 112,000; 140,000 | 8/32; 10/48; 38/1,587 | 23/68; 29/107; 66/212 |

A step of 168,000 on the first build is void, because only 8 drivers reported. At 112,000 the mean stages took
8.3 ms for the barrier, 4.8 on the replica and 16.6 for certification, so the certifiers now dominate. At 140,000
the dispatchers' loops used 1.4 of their 2 cores and the replicas 4.7 of 8.

## The peer

An 8-core primary with 4 GB of buffers, `commit_delay = 2000` and lz4, and 5 drivers with 150 update connections each.

| standbys | 20,000 | 30,000 | 40,000 |
|---|---|---|---|
| 3 | reads 3/13, updates 15/163 | 4/22, 33/392 | |
| 6 | 3/14, 25/164 | 3/14, 29/215 | 4/16, 2,214/3,131 |

Two runs with 12 standbys are void, because one was still being copied. Fewer standbys suit the peer much better
than the 15 of earlier comparisons, which is why the lead per core has gone.

## Wrong guesses

- **Lanes would help everywhere.** On four cores the snapshot check became the most expensive statement of the
  clients' backends, partly because it was planned at every call, and a replica that lacked CPU stayed in lanes.
  They are now off there. On eight cores they carry 112,000, where one connection did not.
- **Five round trips of lag would still suit admission.** At 84,000 on eight cores, four of 14 dispatchers delayed
  updates by over a second and the others by about 0.1 s. My explanation is that the target followed each
  dispatcher's own round trip. With 60 ms for all, no dispatcher was over 140 ms. The JVMs were also warmer.
- **Six dispatchers would do for 100,000.** One serves about 15,000.

## Open

- A restart of all replicas under 60,000 to 70,000 per second left updates throttled for over 40 s on four cores.
  That was before the last three changes, and has not been repeated since on four cores.
- Not measured: data larger than memory, routing by key, 1 to 32 replicas, catch-up under load, 10 minutes at
  60,000, a base backup alone, and 10,000 connections.
