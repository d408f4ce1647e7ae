# The leader's load

## The problem

On 16 replica VMs at 60,000 transactions per second, the leader used 1.9 of 4 cores, 1.2 of them for
the network. A barrier took about 6 ms and was repeated to all nodes after 5 to 10 ms, so the leader
got most of them twice just when it was slow. `hold` took 14 ms more than a read, where two round
trips are 6 ms. Of 69 seconds over the latency limit, 44 lay near the start of a backup.

Unless they name VMs, the figures below are from one shared 32-core machine without network delay.

## Barriers

**No repeat to a slow leader.** A connection loses nothing, and a new leader or connection resends every
open round anyway. After three mean round trips, a round now goes only to the followers that were
not asked, and 50 ms later to all nodes. In the simulation with delays of up to 10 ms each way, 50
barriers reach the leader as 50 requests.

**One feed per dispatcher.**

| option | result |
|---|---|
| One of the event loops reads for all | Not built. A loop is 60 to 70% busy, and its queue would delay every other loop. |
| Any loop sends when a round is due | Not built. It saves a hand-off at light load, but scope changes are sent once per connection, so each connection would repeat them. |
| A thread of its own | Chosen. It costs two hand-offs. A dispatcher with one loop does without it. |

Rounds are numbered, and a caller waits for the first number that is not yet sent. Every loop gets
every answer, which keeps its scopes free of gaps. `BarrierFeedTest` fails if a round also releases
the callers of the next one. The feed is the only place that batches: `BarrierReader` now sends one
round per request, and a lock check is a round of its own in the same packet.

Sharing alone saves less than I expected, because a responsive thread really sends every
millisecond, where a busy loop managed 630 per second. So the interval is now a third of the round
trip, from 1 to 4 ms. At 6 ms that halves the requests, and adds 0.5 ms to the mean wait (calculated).

Scope changes were not made smaller. A slot and a version distance would fit 4 bytes instead of 8,
but a reply is under one packet either way, and the stream is about 90% of the leader's bytes.

## Entries

Two entries in flight had [gained nothing](separate-machines.md#what-gained-nothing). My guess is that they left
back to back, so that a command still waited half a round trip. Entries are now paced: half the
replication time apart, from 2 to 8 ms, and at once if none is in flight. The mean wait for an entry
falls from half of the replication time to a quarter (calculated). More entries would shorten it
further, but each costs a packet to every replica and most event loops, and their acknowledgements.
With a fixed 2 ms, the VMs showed a replication time of 5 to 5.6 ms, and 13 ms while the leader's VM
had steal time, which is why the interval follows it.

JRaft 1.4.1 needed no change. `LogManagerImpl.appendEntries` wakes the replicators before it queues
the disk write, so the leader's fsync already runs beside replication, and `Replicator` pipelines up
to 32 requests. Its proposal thread could be bypassed only through a private method that takes the
node's lock on the request loop. That was not built, so the number of hand-offs is unchanged.

## The stream

One certifier with TLS, 32 subscribers that do not decompress, and 60,000 synthetic writesets of 360
bytes per second, all in one process. Lag is the arrival of a record after the arrival of its verdict.
Six seconds after a 35 s warm-up; the load average was 22 to 65, and decides much of the spread.

| compression | sender threads | commits per second | lag p50 / p99, ms | cores: stream loop, senders |
|---|---|---|---|---|
| Newest records only | 0 | 34,507; 59,911 | 15,453 / 16,242; 5,123 / 6,458 | 0.21; 0.81 |
| | 4 | 60,563; 39,558 | 1.7 / 32; 169 / 1,107 | 0.32, 0.76; 0.13, 0.82 |
| Cached per record | 0 | 60,959; 60,006 | 1,644 / 4,563; 2.6 / 47 | 0.50; 0.92 |
| | 4, chosen | 60,203; 60,041 | 2.0 / 178; 0.6 / 3.2 | 0.36, 0.70; 0.36, 0.93 |

Four earlier runs, with a 9 s warm-up at a load average of 120, reached under 19,000 commits per second
and say nothing.

I had expected only one thread's CPU to matter. The runs also showed a cliff: a subscriber that trailed
by 200 KB, which is 7 ms at this rate, got uncompressed records, and those kept it behind. Each record
in memory is now compressed once. A subscriber that trails by more than `certifier.stream_memory_kb`
still reads from disk, uncompressed.

The sessions stay on one loop, and only framing, TLS and the writes move to the senders. The leader
still sends 240 MB/s at this rate. Followers or a tree of replicas could carry that, at the price of at
least one more hop of lag; neither was built. A commit reaches the replicas 0.6 to 2 ms after its
verdict reaches the dispatcher. Delaying the verdict would only move that wait to every commit.

## Backups

**The rate limit made bursts.** `ImageDownload` counted a block when it arrived. All 16 blocks of the
window arrived together, and were requested together 250 ms later: 8 MB at line rate, for each
follower. This was found by reading, and is a likely cause of the slow seconds. Blocks are now counted
at the request.

**A follower takes the backup.** The leader still decides that one is due, because only it must
choose, and asks a follower. The job then survives the leader's failure. The other follower copies from
the first. The leader waits until a quorum holds the backup, or twice the expected time, so that two
disks are always free for the log. It does fetch a copy: without one it could never truncate its log
safely, and the backup would have one copy fewer.

The source and its witnesses are reserved like a replica with an [old snapshot](old-snapshots.md), from
eight replicas on. A smaller cluster would lose too much capacity for hours.

## Found on the way

- A node that lacked a lost backup retried only that one, and never fetched its replacement.
- JRaft never closes the reader of an installed snapshot, so its files stayed until a restart. A test that
  flipped a bit in such a file waited forever.

## Restart: no change

At a load average of 60 to 80, a certifier needed 4 to 6 s to listen, and loaded 4,600 classes with no library
standing out. Class data sharing had [shown no gain](local-jvm-options.md#class-data-sharing-not-adopted).
A shorter snapshot interval remains untried.
