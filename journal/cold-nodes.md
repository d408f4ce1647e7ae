# Cold nodes

## Problem

A node that has just started costs four to five times the CPU, and reports healthy at once. With
an active set of replicas, a standby stays cold for as long as it is not needed, and then gets all traffic at once.

## Replicas: mirrors

| option | verdict |
|---|---|
| A share of the traffic that grows with time | The first clients still pay for class loading, new backends and plans. It does nothing for a standby. Not built. |
| Synthetic statements | They know neither the application's plans nor its hot pages, and cannot write. See below. |
| Copies of real attempts | Built, and [removed](#on-separate-machines-no-gain). Commit 28bf031d still has it. |

Nothing has an effect before certification, so a dispatcher can already run a first statement twice. `ReplicaWarmer` sends a copy to
one cold standby at a time, at most 8 in 16 ms per event loop, until that loop has sent it 3,000 attempts. A replica that returns
beside a warm one is outside the active set until then, for at most 30 s.

**Invariant:** a mirror's statement is discardable, as for [execution during the barrier](execution-during-the-barrier.md), needs
no lease, and is aborted at its first reply. `ColdReplicaTest` fails if the abort or the test for discardable statements is removed.

A first version mirrored updates only while no home was named. A test on PostgreSQL showed that it then never did, because the first
schema change names one.

The preferred replica was stopped and started six times in one cluster, alternately without and with mirrors: 4 replicas on 10 shared
cores, data in memory, 7,400 transactions per second (35% of the closed loop). The table has the p99 of updates in ms.

| | without mirrors | with mirrors |
|---|---|---|
| The second of the stop | 107; 62; 59 | 51; 48; 75 |
| The worst of the 21 seconds after the start | 45; 44; 42 | 40; 37; 32 |
| How many of those exceeded 25 ms | 4; 4; 6 | 4; 6; 2 |

**That gain is hardly above the noise.** On shared cores the starting JVM and its compiler delay all nodes, whoever sends it traffic.
Hedges and [pings](slow-replicas.md) also act as a slow start. The two cases for which mirrors are meant were not measured: a replica with
cores of its own, and a standby that has never run a transaction. If they show no gain either, delete `ReplicaWarmer`.

### On separate machines: no gain

Both cases were then measured on 16 four-core replicas with 12 dispatchers. A runtime switch alternated in one cluster. The hosts took up to
5 of a client VM's 8 cores, so the table has the median over the drivers of the update p99, in ms: in the second before the event, and the
worst of the next three.

| event | with mirrors | without |
|---|---|---|
| 24,000 per second: the first three replicas are killed, and the next six have restarted 21 s before | 56 to 73; 54 to 52; 44 to 50 | 58 to 58; 56 to 54; 164 to 226 |
| They return | 58 to 49; 43 to 50; 50 to 56 | 46 to 50; 54 to 163; 179 to 215 |
| 55,000 per second: the first of two restarted replicas returns | 110 to 153; 77 to 78; 64 to 76 | 60 to 104; 66 to 75; 51 to 57 |
| The mean time on a replica, in the 27 s around that | 9.2; 7.3; 7.4 | 6.2; 7.3; 7.4 |

The leader's VM lost 1 to 2.6 cores in the runs at 24,000 that exceed 160 ms. Noise of this size hides a small gain, but no run shows one, and the mirrors
were removed. One observation speaks for some slow start: five times, the switch released two or three cold replicas in the same instant, and that second had 160 to 380 ms.
A replica that returns by itself still lags and misses pings, which probably admits its traffic gradually.

## A rolling restart

In the same cluster, all nine nodes were restarted within about 40 s, each as soon as the previous one was healthy. No transaction failed
that could be retried. During the first 35 s the p99 of updates was 19 to 155 ms. Then, at about the dispatchers' turn, it rose to 4.3 s and that of reads
to 5.2 s, for 20 s. A restarted dispatcher gets no client until the next one stops, and then gets all of them, cold and with an empty
row cache, in front of replicas and a leader that are still compiling. This is the next thing to fix. A dispatcher that drains could
hand its clients over across tens of seconds instead of at once.

## A cluster that is cold as a whole

`cold-surge` restarts all nodes and then offers the full rate at once. Mirrors cannot help, since nothing is warm. Four variants
bounded what could be gained. Each is one run of 15 s on 10 cores, with 4 replicas, at 7,200 transactions per second (40% of the warm
closed loop) and without the 5,000 logins. No transaction failed.

| before the traffic | read p99 in the first second, ms | in the worst | in the last |
|---|---|---|---|
| Nothing | 3,981 | 8,225 | 5,931 |
| 90,000 rounds of reads without a table, by pgbench, in 22 s | 3,228 | 4,817 | 1,237 |
| The optimizing compilers' threads get only idle time | 2,818 | 3,588 | 1,614 |
| No optimizing compiler | 2,212 | 2,310 | 13, from the tenth second |

Wrong guess: that synthetic reads, the only work that leaves no trace, would remove most of the cost. They miss the row cache,
writesets, certification and apply. They were not built into the nodes, because each start would burn tens of seconds of CPU and the
scenario would still fail by two orders of magnitude. Idle-time compilation is not safe either: a saturated node might never warm.

**The scenario fails.** With the logins and before the row cache, it lost 14,392 transactions to their 10 s timeout. Here nine JVMs
share ten cores, so nodes with machines of their own should do better, which was not measured. Untried: the ahead-of-time cache of
JDK 25, which stores profiles, and a rehearsal in which each process also runs its role in a throwaway cluster.
