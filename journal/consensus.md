# Running SOFAJRaft over our own transport and log

## Problem

The certifiers need Raft with authenticated links, a log that notices a flipped bit, and failover
within 1 s that does not flap on a saturated machine. An earlier comparison chose SOFAJRaft 1.4.1.
Its stock RPC (Bolt) has no authentication, and its RocksDB log started with 1,088 of 1,194 entries
after one flipped bit. Both are replaced here and excluded from the build.

All figures are from one 32-core VM with one ext4 disk, while other builds ran on it. The load
average is given with each.

## What reading JRaft's source changed

| Finding | Consequence |
|---|---|
| `Node.getLastCommittedIndex` is set by the state machine thread, possibly after followers have learned the index | A barrier built on it could miss a commit that a follower has streamed. We read the ballot box, by reflection. |
| `stepDown` logs a failure to persist the term, and carries on | Every storage error silences the node's replies before JRaft sees it. |
| `maxLogsInMemoryBytes` counts uncommitted entries | A follower over the limit would refuse the entry that commits them. We refuse entries only while our own delivery queue is full and 64 MB more are unapplied. |
| A repeated `InstallSnapshot` during the load dereferences a null copier | One install at a time. |
| `connect` blocks under the node lock | Our client always reports "connected", and parks calls until the link opens. |
| Heartbeat and retry delays are differences of wall-clock times | Our scheduler caps them at 1 s. Found by reading; real clock jumps are in fault-verification.md. |
| Three timers each tick every millisecond | Replaced by scheduled executors. |
| Snapshot files and their metadata have no checksum | A manifest covers both. The leader verifies before it sends, and JRaft's metadata file is rewritten from the manifest. |
| A single node elects itself inside `init` | Its first proposal could be dropped silently, so the leader event waits for `init` to return. |
| JRaft installs a SIGUSR2 handler, the signal that HotSpot uses to sample threads | Left as it is. `_JAVA_SR_SIGNUM=40` should free JFR's sampler; not tried. |

## Failover

JRaft checks for a silent leader once per election timeout T, so it notices after T to 2T. The
comparison measured 546 ms median and 976 ms worst at T = 300 ms. That is the wrong way round: a
300 ms pause can depose a leader, and recovery can still take a second.

`LeaderMonitor` calls JRaft's private timeout handler itself, as soon as T has passed. Followers
take turns 80 ms apart, which avoids split votes. When the leader's connection closes they do not
wait for T at all; the pre-vote makes a false alarm harmless. That allows T = 500 ms.

Longest gap between acknowledged updates of one SQL client, 3 certifiers, load average 83 to 95:

| Fault | Four runs, ms |
|---|---|
| leader killed | 98, 86, 181, 72 |
| leader paused | 628, 577, 697, 606 |
| follower paused | 23, 28, 16, 23 |

Three nodes and eight busy loops pinned to two cores (JDK 25, 36 s, commits at p50 16 to 59 ms)
kept their first leader throughout. Electing it took two terms.

The alternative without reflection, a local `TimeoutNow`, skips the pre-vote: one slow follower
could depose a healthy leader. It was not built.

## The log

Segments of 8 MiB are filled with zeros in the background, so an append is one `pwrite` and one
`fdatasync` with no metadata. My first version wrote the zeros 512 KiB at a time. A profile showed
ext4 walking the buffers of those large folios on every append. A 3,648-byte write and `fdatasync`,
three alternating runs, load average 68:

| Preallocation | CPU, µs | p50, µs |
|---|---|---|
| none | 227, 148, 181 | 624, 355, 458 |
| 512 KiB writes | 105, 91, 98 | 240, 225, 240 |
| 16 KiB writes (chosen) | 62, 80, 81 | 171, 187, 198 |

**Torn tail or corruption.** "A valid entry follows the invalid one" is not a test for corruption,
because the sectors of one unsynced batch persist in any order. Each header therefore names the last
index that was durable when it was written, and only a header that covers the invalid entry proves
corruption. A flip in the very last batch looks like a torn write. The shared-memory record or the
restart rule then covers it; a single certifier that also lost power cannot tell.

**Repair** moves the whole Raft directory aside and rejoins as an empty disk. Keeping the valid
prefix would copy less, but needs separate cases for the log, the vote and the snapshot. The same
path runs inside the process after a read error or a full disk, once a second.

## Cost per entry

Three processes, one 3,600-byte entry in flight, load average 8 to 12, before the folio change:
790 entries per second, p50 1.2 ms, p99 2.6 ms, 0.68 cores on the leader and 0.54 on a follower. The
first 20 s are slower (p50 3.4 ms falling to 1.3 ms) while the JIT compiles.

I expected protobuf and copying to matter. The top of the profile is context switches, wake-ups and
the block device, and no Java method exceeds 0.4%. So the cost follows entries, not transactions,
and the lever is fewer, larger entries. Responses are handled on the reactor that reads them, and
the per-follower send tasks run on that reactor instead of a pool; neither was measured alone. Two
hand-offs remain inside JRaft, its proposal thread and its state machine thread, with 13% of the
samples. Removing them means forking or replacing the library.

## Catching up

`LocalDirReader` reads each 1 MB snapshot chunk into a buffer that `Utils.expandByteBufferAtMost`
grows by `jraft.byte_buf.size`, 1 KB by default. That is 1,024 copies and 512 MB of garbage per chunk,
on the leader. The property is now 1 MB; the path of appends sizes its buffers itself. Also, a
follower refused entries while its delivery queue was full, which it is throughout a replay.

Seconds from the start of the process, under `on-sale` at 8,000 per second. The old and the new
build ran side by side and were measured alternately. The machine was shared, with a load average of
46 to 105 on 32 cores, and the amount to replay differed between runs.

| | Before | After |
|---|---|---|
| Empty disk: the install alone | 6.6, 8.1, 10.6 | 1.8, 1.7, 1.7 |
| Empty disk: until up | 9.5, 15.6, 17.1 | 9.6, 9.8, 8.9 |
| Restart: until up | 8.3, 6.7, 6.3 | 5.5, 10.6, 7.7 |
| Restart while the other follower is paused: until a commit | 3.2, 5.6, 4.4 | 5.4, 4.1, 3.9 |

The install is four to six times faster. I expected a gain in the last two rows too, and these runs
show none. A restart is 2 to 4 s of JVM start, 0.6 s to verify the log, 0.9 s to load the snapshot, and
the replay. That is CPU time in code that is not yet compiled, with no method standing out: up to 1.9 s
on the state machine's thread, beside 6 s in the compilers. So the target of 5 s is missed on this
machine. A shorter snapshot interval would shorten the replay, but write the window more often; it was
not tried. That a replaying follower counts toward the quorum is shown only by `RaftConsensusTest`.

The leader had been seen to step down during one catch-up of three. It did not in any restart here,
of either build, while the other follower ran. The garbage above is a likely cause, but that is a guess.

## A wrong guess in the tests

The random fault test left a follower behind for 30 s, and I suspected JRaft's replicator. The test
transport had dropped one reply on a link that stayed open, which TCP never does. It now holds
blocked messages back, and 80 rounds each on 3 and 5 nodes pass.

## Proof that the tests can fail

`InjectedFaultTest` reruns one test in a process with each fault, and expects its failure.

| Fault | Caught by |
|---|---|
| `SKIP_FSYNC` | `SegmentedLogTest.keepsAppendedEntriesThroughPowerLoss`, on file channels that revert unsynced writes |
| `SKIP_RESTART_RULE` | `DiskFaultTest.oldDiskElectsNoLeaderThatLacksCommit` |

Power loss and a full disk are simulated at the file channel. Directory operations and snapshot
files are not reverted, so their fsyncs are checked only by reading the code.
