# Separate machines

The target: 60,000 `on-sale` transactions per second for 10 minutes at scale 200, with a p99 of
100 ms, on 16 replica VMs of 4 cores.

## Setup

16 replica VMs and 3 certifier VMs of 4 cores, and 4, later 6, client VMs of 8 cores, all AMD EPYC
with 4 GB per core. Each client VM runs a dispatcher and a driver. PostgreSQL 15, Java 17, TLS on
every link. The round trip was 3.0 ms (1.6 to 4.1 ms by pair).

The VMs' network is a tunnel that runs on their own cores: 0.2 cores on a replica, 0.5 on the leader
and on a client VM. The hosts are shared. Steal time reached 1.1 cores on a replica and 1.8 on a
client VM, and one build's update p99 moved between 70 and 110 ms from one minute to the next. **So
a difference under 20% between two runs proves nothing**, and most changes below have one run each.
Latencies are p50/p99 in ms, at an offered 60,000 per second unless stated. No run had an anomaly.

## Roofline

Per second, at 48,000 reads and 12,000 updates.

| role | CPU | packets and bytes | limit |
|---|---|---|---|
| Replica | Apply 0.6 cores (50 µs per writeset, in batches of 55 to 90); execution 0.6 (190 µs for each of its 3,000 transactions); agent 0.47; 2.4 of 4 with the tunnel and the kernel | 2,800 in, 3,400 out; 2.3 and 2.9 MB | Apply is serial, and waits 0.15 to 0.2 s per second for a core. Batches grow with the rate, and the lag with them. |
| Leader | 0.8 to 1.0 cores in the process, 0.37 of them on the request loop; 2.1 of 4 in all | 18,000 each way, of which 7,600 are barriers and 4,200 the stream; 8 MB in, 38 MB out | Packets. Barriers grow with the number of dispatcher loops, and not with the rate. |
| Follower | 0.55 cores | 5,500 each way | None near. |
| Dispatcher | 140 µs per transaction with 12 loops (8.4 cores in all), 95 µs with 8 saturated ones | 1.1 packets each way per transaction, and 1.2 round trips to the client over loopback | One loop serves about 7,500. `send` is 31% of it. |
| Disk | One fsync per log entry and certifier, 130 to 280 of them | | An entry takes one round trip and one fsync, and only one is in flight. |

| transaction | round trips between VMs | at 3 ms | measured over 10 minutes |
|---|---|---|---|
| Cached read (`event_details`) | 1: the barrier | 3 ms | 7/26 |
| Other read | 2: the barrier and the replica | 6 ms | 14/38 |
| `hold`, `release` | 4.5: those, the leader, its quorum, and half an entry of waiting | 14 ms | 29/65 |
| `pay`, `refund` | 7.5: three more to the replica | 23 ms | 47/99 |

Every median is twice its round trips, so a hop costs about 6 ms under load. The rest is queueing in
the tunnel and in dispatcher loops that are 60 to 70% busy, and for `pay` and `refund` the wait for
apply of all tables. Those two decide the p99 of updates.

## The peer

`remote_apply` on 15 standbys, as in `scripts/remote-apply-peer` but with `fsync` on everywhere,
4 GB of buffers, `commit_delay = 2000` and no TLS. The same VMs, 12 s steps.

| primary | offered | reads | updates | seconds over 100 ms |
|---|---|---|---|---|
| 4 cores | 12,000 | 2/9 | 32/211 | 5 of 12 |
| | 16,000 | 3/14 | 94/467 | 12 |
| | 20,000 (19,646 committed) | 3/13 | 2,415/4,057 | 12 |
| 4 cores, `wal_compression = lz4` | 12,000 | 3/14 | 32/118 | 4 |
| | 14,000 | 3/13 | 40/168 | 6 |
| 8 cores, lz4 | 16,000 | 4/15 | 24/181 | 2 |
| | 22,000 | 3/16 | 33/213 | 2 |

No step met the limit. Every step had a commit gap of 140 to 230 ms, probably when one of the 15
standbys stalled. Ignoring the gaps, the 4-core primary is good for 12,000 to 14,000 and saturates
at 18,000, and the 8-core one is good for at least 22,000; it was not driven further. Two earlier
steps are void: only 10 standbys had started, for lack of replication slots.

## What was wrong, in the order found

**Admission mistook the network for lag.** The target was 8 ms, but a healthy replica trails by about
10 ms here, and the dispatcher's measure adds the stream's and the heartbeat's way.
14% of updates were delayed at 12,000 per second. Three median barrier round trips are now
added to the target, which is about 23 ms here and changes little on one machine.

**Dispatcher loops lost their cores to the driver.** A loop used 0.72 cores and looked unsaturated,
but it ran only 210 barriers per second. In the next run, a loop spent 0.35 s per second in the run queue, probably
because each `send` wakes a client thread that takes its core. With `taskset` keeping the two apart,
that fell to 0.11 to 0.2. A dispatcher with up to 4 cores now starts one loop fewer than it has
cores; 3 cores used to get one loop.

**Barriers repeated the scope changes.** Up to 8 requests of a loop overlap, and all name the same
known version, so each got the same changes: 20 KB per reply, 120 MB/s from the leader with 16 loops.
Slower replies overlap more, so it fed itself. The leader now sends a change once per connection,
and `ScopeAssembler` carries the changes of undelivered answers over to the next barrier. With 12
loops the leader's output fell from 77 to 38 MB/s.

**The leader sent 86 MB/s of writesets**, and its round trip under load was 5.1 ms when a follower's
was 2.6. Each entry is now compressed once for all subscribers: a replica receives 2.1 instead of
5.7 MB/s, and the stream's thread uses no more CPU (0.17 against 0.18 cores). Its effect on latency
was hidden by the two faults above. Only the messages are compressed, because the flow control
window and the disk reads count stored bytes, and a window of compressed zeros could expand to
gigabytes. Streaming from followers was not built: they learn of a commit one entry later, which
adds 4 to 8 ms to every read that waits for apply.

**Each barrier's transactions went to as many replicas.** About 8 start together, and routing by
queue length gave each a packet, a wake-up and an engine round trip of its own. A short statement
now prefers a replica that is about to get a packet. Statements that usually take over four round
trips, and new ones, are still spread, or a group of long queries would share one replica.

| preference | reads | updates | replica's packets in | replica's busy cores |
|---|---|---|---|---|
| None | 12/40 | 30/86 | 3,440 | 2.56 |
| 1 ms | 12/37 | 28/79 | 2,930 | 2.46 |
| 3 ms, chosen | 11/34 | 26/70 | 2,810 | 2.38 |

**Backups took the leader's network.** Both followers copy a new backup from the leader at once, so
it sent up to 200 MB/s more. Both runs that met a backup had seconds with an update p99 over 400 ms,
although both were also being profiled or polled. The default rate is now 32 MB/s instead of 100.
300 GB then take 2.6 hours for each of the two copy stages, and the log needs 7 hours at the peak to
make the next backup due.

**Admission cut several times for one excess.** It cut by 30% every 20 ms, and a cut shows in the lag
only after about six round trips. It now waits that much longer, and cuts by the square root of the
excess. In `burst`, with 50,000 updates offered per second:

| controller | updates per second in the overload | read p99 of those seconds | recovery |
|---|---|---|---|
| 30% every 20 ms | 14,000 | 80 to 108 | 7 s |
| Proportional, chosen | 16,000 | 75 to 133 | 5 s |
| The same, with five round trips added to the target | 17,000 | 115 to 159 | 4 s |

## What gained nothing

| change | reads | updates |
|---|---|---|
| `certifier.entries_in_flight = 2`, 18 loops: 344 entries per second | 16/51 | 38/110 |
| The default of 1, next run: 188 entries | 14/46 | 37/100 |
| 12 loops instead of 18, with 2 entries in flight | 13/42 | 33/95 |
| 12 loops that share their cores with the driver | 15/86 | 39/162 |

More loops mean more barriers (11,300 against 7,600 per second) and smaller packets.

## The result

Commit "Lower the rate of updates in proportion to the excess lag"; the figures are in
[the earlier figures](figures-of-formats-3-and-4.md#separate-machines). Afterwards all 16 replicas had equal checksums
at version 9,033,769. Of the 69 seconds over the limit in 10 minutes, 44 lie within a minute of the
start of the first or third backup, so backups still cost latency. The second one cost almost
nothing. No spike recurred at the interval of checkpoints.

A pause, a held apply and a slow replica needed no change: routing and the second attempt hid them
in every run that was not overloaded. With a saturated dispatcher, a held apply raised read p99 to 311 ms.

On VMs of 8 cores, with 9 client VMs and 18 loops, in this order:

| offered | committed | reads | updates | apply, cores | note |
|---|---|---|---|---|---|
| 53,333 | 53,334 | 11/37 | 32/82 | 0.48 | One driver missed the start |
| 90,000 | 89,920 | 14/49 | 45/118 | 0.68 | The followers had 0.8 cores of steal; 95 entries per second |
| 110,000 | 110,046 | 14/51 | 34/113 | 0.81 | Five of nine client VMs were under 100 ms |
| 130,000 | 125,939 | 18/157 | 3,086/6,865 | 0.74 | Admission held updates at 21,400 per second |
| 100,000 | 100,064 | 18/93 | 64/204 | 0.71 | The followers were copying a backup |
| 80,000 | 80,060 | 12/34 | 32/77 | 0.67 | One driver missed the start |

Twice the cores bought about a third more updates (21,500 against 16,000), mostly because apply no
longer waits for a core. Only parallel or cheaper apply can raise that.

## Open

- `burst` misses both goals. Recovery in 2 s needs about 24,000 updates per second, because the driver
  still holds one second of arrivals at the end.
- Apply takes 0.55 cores, above the goal of 0.5. Sampled lag was 110 to 130 versions at the median
  (about 10 ms) and 550 to 1,000 at p99, on `503cd5e`.
- A dispatcher's default heap lets it exceed 1 GB on a 32 GB machine, although about 80 MB are live.
- The second follower could copy a backup from the first, instead of from the leader.
- Not measured: data larger than a replica's memory, and the peer alternating with the product.

## Earlier runs

| build and settings | client VMs, loops | reads | updates | cause |
|---|---|---|---|---|
| `c1705bd`, 2,800 connections | 4, 8 | 359/9,953 | 56/179 | Too few read connections; 57,276 committed |
| The same, 4,400 connections | 4, 8 | 23/257 | 44/208 | Admission; shared cores |
| Target lag 40 ms, as in the next five | 4, 8 | 38/5,173 | 79/3,242 | The backlog of a cold start, and a slower leader |
| With three replica faults | 4, 16 | 33/198 | 72/278 | Shared cores |
| `503cd5e`, with scopes and the result cache | 4, 8 | 42/2,144 | 97/3,475 | One client VM saturated |
| With compression | 4, 8 | 58/2,101 | 2,552/6,554 | Two saturated |
| The same | 4, 16 | 54/2,070 | 742/3,578 | Repeated scope changes |
| The same, with cores of their own | 4, 12 | 15/56 | 42/112 | |
| Scope changes once; default settings from here on | 6, 12 | 13/53 | 36/120 | One client VM had 57/158, and was then replaced |
| During a backup at 100 MB/s | 6, 12 | 16/73 | 71/381 | |
| With shared packets, and four faults | 6, 12 | 16/259 | 43/397 | Update p99 was 94 to 146 between the faults, with 1.5 cores of steal on a client VM |

In four more runs a driver missed the start, so they offered only 15,000 or 45,000 per second.
Opening 1,100 SCRAM connections took a cold driver over 9 s on the slowest VM.
