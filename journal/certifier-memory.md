# A certifier's resident memory

**Problem.** In a 30-minute run a certifier's resident memory reached 1.3 GB and was still rising, while
its live heap stayed at 115 MB.

**Cause.** The collector's log showed no completed marking cycle in 12 minutes. G1 enlarges the heap
when pauses take too much of the wall time, which on a busy machine they do, and it starts marking at a
fraction of that enlarged heap. The garbage in the old generation (cached entries, stream records,
evicted generations of the window) never reached the moving threshold.

Three certifiers of one cluster ran different options at the same time, for 15 minutes at about 2,500
transactions per second on an overloaded machine. One run.

| options | resident MB after 5, 10 and 15 minutes |
|---|---|
| As before | 602, 811, 938 |
| Fixed marking threshold of 50%, `MinHeapFreeRatio=20` | 501, 751, 825 |
| The same at 55% and 10, with `-Xms384m` | 384, 585, 653 |

*Wrong guess:* that the adaptive threshold was the cause. A fixed one is still a fraction of a heap
that grows. A small `-Xmx` is no option, because a writeset may have 512 MB, and `G1PeriodicGCInterval`
acts only when no collection at all has run.

**Chosen.** `HeapLimiter` requests a concurrent cycle whenever the old generation has doubled since its
lowest point. A run of 30 minutes at 1,500 transactions per second, with a window of 524,288 keys,
snapshots and backups after every 16 MB, and a load average near 100 on 20 cores, had no failure and no
anomaly, and took 14 backups:

| highest MB in minutes | 0–10 | 10–20 | 20–30 |
|---|---|---|---|
| Heap after a collection, any certifier | 133 | 171 | 198 |
| Resident memory, any certifier | 425 | 607 | 887 |
| Raft log and snapshots | 56 | 64 | 64 |
| Writeset log | 18 | 18 | 19 |
| Backups | 159 | 197 | 213 |

So the garbage was bounded, and the resident memory still was not. It rose in steps of about 75 MB,
each after an enlargement of the heap: the young generation moves to the new regions, and the old ones
stay resident. A local cluster's certifiers now run with `G1ExpandByPercentOfAvailable=0`. In 12 more
minutes, two certifiers with that option committed heaps of at most 260 and 276 MB, and the third without
it 816 MB. Their resident memory was still alike, at 414, 446 and 457 MB, so the bound on it is inferred
from the heap and not yet shown over 30 minutes. That run overloaded the machine: 6.8% of its transactions
timed out in the load driver, and it had no anomaly. `lazyrep node` has only the `HeapLimiter`.

## Sequence counters are still never removed

Each sequence that is dropped or reset after a draw leaves its counter's name and value in the
certifiers' state and snapshots. Removing a counter that is still in use would issue its values twice,
and I found three users that a list of the live sequences would miss:

- An open transaction on the embedded engine draws from a sequence that it has not committed yet.
- A transaction on a lagging replica still draws from the counter that a `setval` has replaced.
- A restore to an earlier version takes the counters from the end of the backup.

A safe removal needs a version in each reservation, which the certifier refuses below a logged
bound, and counters in each backup increment. That was not built.
