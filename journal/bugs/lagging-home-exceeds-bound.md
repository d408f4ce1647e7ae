# A home whose applier stalls delays writers for 2.3 s

Found by a model that measured the documented time bounds. The promise is 2 s.

**Cause.** `HomeTracker` replaces a home after a reported lag of 2 s. The report and the change take another 0.3 s.

**Fix.** A home that trails the commits and has applied none for 1.4 s also gives way, if another replica is healthy. The limit for a
home that advances stays at 2 s: each change of the home aborts the holders of row locks, so a lower one would cause more `40001`
after bursts of writes. With a paused applier, the script that showed the bug measured 1.8, 1.7 and 1.7 s, on four cores of a shared machine.

**Cost.** A single batch that takes the home 1.4 to 2 s, after another replica has applied it, now changes the home.

**Test.** `HomeReplicaTest.aHomeThatStopsApplyingDelaysAWriterForLessThanTwoSeconds` failed without the fix. It uses simulated time,
and replaces `stall_home_applier_exceeds_bound.py`, whose assertion on real time would fail on a loaded machine.

## All bounds, measured before the fix

`scripts/measure-stalls.py`, on an otherwise idle 32-core VM. Three alternating runs of each commit, with three pauses of each kind.

| seconds until the commit, with a paused | c1b740d | 3fa4088 |
|---|---|---|
| agent of the home | 1.1 to 1.3 | 1.1 to 1.3 |
| applier of the home | 2.3 to 2.4 | 2.3 to 2.4 |
| dispatcher that holds the row | 3.1 to 3.2 | 3.1 to 3.2 |
| replica, for a cluster's first large transaction | 1.7 to 2.3 | 3.7 to 4.2 |
| replica, for later ones | 0.7 to 0.9 | 0.6 to 0.9 |

The times include the transaction itself. The cause of the slower first large transaction was not isolated.
