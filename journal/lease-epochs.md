# Lease state belongs to an epoch

## Problem

Testers showed four bugs in which a drain, a grant or a move outlived the epoch or the request that had made it valid:
[a stale drain](bugs/drain-outlives-its-home.md), [an inherited table](bugs/handover-ignores-writer-at-home.md),
[a withheld grant](bugs/late-grant-reuses-old-drain.md), and [epochs without a minimum length](bugs/takeover-storm.md).
No message or stored record changed for their fixes. The rejected options were only reasoned.

## The epoch of a drain

| option | result |
|---|---|
| A field in `DrainRequested` | Exact, but it needs a message version, and an old home would still send drains without it. |
| The epoch that the event loop knows at the arrival | Wrong for an idle loop, which hears of the new home's drain before its epoch. |
| **The epoch of the first barrier after the arrival** | Chosen. That barrier shows the sender's epoch or a later one. A drain without writers is answered before it. |

## Inherited tables

| option | result |
|---|---|
| Only refuse the handover | A takeover cannot be refused. |
| The certifier records a grant at each naming | Grants are numbered, and dispatchers skip numbers that they have seen. Certifiers of two releases would number them differently. |
| Drain the tables while they stay leased | A dispatcher that misses the drain still learns nothing. |
| **Release, drain and grant again** | Chosen. It is the path of every other table. The drain starts before the release, so writers keep going home. |

A dispatcher that sees the inherited tables before their release still aborts the old home's writers at once. That check protects them
while the new home runs an older release.

## The minimum term

A dead home must be replaced within 2 s, also a young one. So a term for every epoch was rejected. The question is whether another dispatcher
reaches the home, and a loop can answer it alone: if a barrier showed an earlier epoch after the loop's last message from that replica,
somebody has named it since. An idle loop lacks such a barrier, deposes the home once, and has the evidence next time.

| option | result |
|---|---|
| The certifiers collect each dispatcher's reachability | It finds a common replica in one step. It needs new messages and logged state. |
| A term that grows without a limit | One side of a partition gets only `57P03`. An idle home that is handed over to an unreachable replica looks the same, and would starve that dispatcher. |
| **1, 2 and then 4 s; the least recent home succeeds** | Chosen. It stays below the start timeout of 5 s. With three replicas the home settles after two takeovers. With many, it tries them one by one, without regard to zones. |

Without a common replica the sides take turns. Each epoch then loses 2 s to its drain, until the silent link closes.

## Tests

`LeaseSimulationTest` has a second workload with idle writers, cancelled requests, handovers and partial partitions. Without the fixes it failed
in 2 of 10 seeds, both times for a plain writer. It did not reach the stale drain's crash or a replayed lock holder in those seeds, so the Python
modules are the tests of these. With the fixes it found [two more bugs](bugs/paused-writer-loses-row-lock.md).

The first version of `drainWaitsForASpeculatedWrite` passed without its fix, and so did the next two. A new statement shape is predicted to need
the home, which cancels the speculation.
