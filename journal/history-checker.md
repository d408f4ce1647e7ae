# The history checker

**Problem.** The promises are about what clients see, so they need a check that uses only requests,
answers and one client-side clock. It was written from the promises and the interface, without
reading the dispatcher, certifier, replica or engines.

## Deciding snapshot isolation

Snapshot isolation forbids dependency cycles without two adjacent anti-dependencies.

- *Not built:* one node per transaction, with a search for each kind of cycle. Write skew makes legal
  cycles in that graph, so a strongly connected component proves nothing.
- *Chosen:* a snapshot node and a commit node per transaction. Anti-dependencies go from a snapshot
  to a commit, all others from a commit to a snapshot. Every cycle is then a violation, and one pass
  of Tarjan's algorithm decides. A chain of clock nodes holds the real-time order in linear space.
  Checking a history of 50,000 transactions twice took 1.6 s in a unit test.
- *Wrong guess:* that the shortest cycle from any of a component's first eight nodes names the
  anomaly. A plain stale read was named `non_monotonic_read`, because the cycle went through a
  bystander. The search now restarts from the first cycle's anti-dependencies.

Reads of aborted transactions stay in the graph, since a client was shown them. An unknown outcome
gets no outgoing real-time edge until `transaction_status` resolves it.

## Pacing

The history is in memory, so the rate is capped. Even pacing would separate each write from the read
that follows it, so clients run in bursts. With bursts of 100 ms, a healthy server showed a commit
gap of 110 ms, which the pauses could explain and which is as large as the gaps to be measured.
Bursts are now 10 ms.

## What it found on PostgreSQL 15

16 clients for 4 s, one run each, on a shared machine.

| server | committed | anomalies |
|---|---|---|
| repeatable read, primary only | 16,593 | none |
| read committed | 9,393 | 1,618, among them 101 `lost_update`, 72 `G-single`, 2 `long_fork` |
| repeatable read, reads on two `remote_apply` standbys | 11,876 | 2 `non_monotonic_read` |

The last row was unexpected. `remote_apply` delays the acknowledgement until all standbys have
applied a commit, but each standby shows it as soon as it has applied it. So one reader can see a
commit that a later reader misses. That peer keeps a weaker promise than lazyrep's freshness, and
the benchmark's stale-read probe, which follows only acknowledged holds, cannot see the difference.
