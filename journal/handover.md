# Replacing a slow leader

## Problem

Every transaction waits for the leader, and only 500 ms of silence replaced it. At 9,000 of 13,600 transactions per second, a
leader that ran half of the time gave a p99 of 2,200 ms, and one with 20 ms of delay 5,500 ms, for as long as the fault lasted.

## The transfer

| option | verdict |
|---|---|
| JRaft's `transferLeadershipTo` | Its `TimeoutNow` skips the pre-vote, which fetches the nonces of the [restart rule](restart-rule.md). The votes would be denied. |
| The leader steps down, and the followers' timers expire early | Not built. Barriers would stop during the election, and the successor would be the next id, which can be slow too. |
| **An ordinary election that starts on request** | Chosen. Only timers change, so no safety argument does. |

The leader stops proposing, waits for its entries in flight, and sends `HandoverRequest` behind them. The successor expires
its leader and starts a pre-vote, which is marked so that each voter expires the leader too. A separate message to the voters
would race with that pre-vote. What JRaft 1.4.1's source shows:

- `handlePreVoteRequest` denies only while the leader's timestamp is recent, or for a shorter log. The leader grants as well, so a
  handover works with a follower down.
- A heartbeat between the pre-vote's request and its reply leaves the state and the ballot as they are.
- `preVote` flushes the log before it reads the last id, so it includes the entries that preceded the request.
- A leader commits without its own disk if two followers have the entry. A slow fsync on the leader therefore needs no handover.

## The decision

| signal | verdict |
|---|---|
| The leader's replication time, or its barriers' latency | It rises with the load, which a successor inherits, and with slow followers. |
| The leader's own scheduling delay | It misses the network. |
| **Each follower compares its round trip to the leader with that to the other followers** | Chosen. Its own delays cancel out, and threads without other work exclude the load. |

The first rule was 23 slow rounds of 64. At half the CPU that took 1.2 s, and the backlog lasted into the third second
(read p99 281, 350 and 154 ms). The rule is now three eighths of 32 or of 64 rounds. To stay safe on a noisy machine, the opposite
case is counted over 256 rounds, and must be five times rarer. Without that ratio and the following rule, five of the eight simulations of uniform overload hand over.
The span of 23 rounds excludes a single pause.

The pings cost about 0.04 cores in a cluster. A leader that is slow only toward the dispatchers is not detected, and neither is one
whose followers are slow or down.

## The fault that the first run found

With 20 ms of delay the leader handed over, and the p99 stayed at 6 s. A barrier goes to the leader and to one follower of the previous
quorum. If the leader answered last, as a cold successor does, the code kept the follower that had answered *last*: the slow former leader.
The hedge follows the mean round trip, so it never fired. The first simulation passed, because its successor answered at once.
The fastest follower is now kept, and a wait of 1 ms for a follower makes the next round ask all.

The changed order of messages also made a seed of `CertifierSimulationTest` lose nine versions. The simulated power loss had cut a file
below its fsync: it knew only the syncs of snapshots, and assumed those. It now follows the actual calls.

## Results

`scripts/measure-disturbances.py --rate 8000 --replicas 4`, on ten cores with a closed-loop rate of 20,600. No transaction failed. The
control without a fault had an update p99 of 13 to 31 ms.

| fault | p99 of reads in seconds 1 to 3, ms | of updates |
|---|---|---|
| Leader at half its CPU | 53, 8, 8; 54, 6, 5 | 71, 27, 24; 87, 18, 12 |
| Leader with 20 ms of delay | 381, 124, 6; 336, 5, 6 | 379, 106, 15; 324, 13, 23 |
| Leader with SIGTERM | 12, 7, 5 | 35, 42, 14 |
| Leader with 30 ms per fsync | 6, 6, 6 | 14, 15, 34 |
| Follower with 20 ms of delay | 7, 5, 4 | 16, 13, 8 |
| Leader killed (an earlier run at 10,000 per second) | 163, 10, 7 | 174, 22, 16 |

A certifier that restarts on the same cores raises the update p99 to 30 to 67 ms for about five seconds.

## A killed leader: no change

I expected the successor's cold code to cost seconds. With certifiers alone at 12,000 commits per second, the p99 was 289 ms in one
window of 200 ms, 18 ms in the next, and then normal. The JVM's log of loaded classes divides that time:

| ms after the kill | event |
|---|---|
| 45 | The first connection closes. |
| 150 | The Raft connections close. The kernel is still ending the process. |
| 210 | The successor leads. It has loaded about 60 classes. |
| 260 | It has built its first barrier with table versions. |

A rehearsal of the leader's code on followers could save up to 100 ms of that, and was not built.
