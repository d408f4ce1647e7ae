# The speed of locking workloads

## Problem

The [lease](home-lease.md) had gained nothing: TPC-B at `READ COMMITTED` made 650 to 1,000 transactions per second, and no profile existed.

All figures are from 3 replicas, 3 certifiers, one dispatcher and `pgbench -M prepared -c 32` on 10 cores of a 32-core VM, with real
fsync. Other work kept its load average at 33 to 68, and equal runs differ by up to 30%. Each comparison alternates a temporary switch in
one warm cluster, for 3 s at a time. The scripts are those of `scripts/measure-workloads locking`.

## Where the time went

With 32 clients, every statement of TPC-B took about 3 ms, against 0.4 ms with one. The gate made each wait for all submitted commits
of its tables, and `COMMIT` for those of all its tables. So the holder of a branch waited for three certifications instead of one.

My suspects from reading the code were wrong. The home read no WAL and made no extraction. The barrier that confirms each reply
runs beside the statement, and a shorter interval between barriers or between log entries changed nothing: 1,329, 1,466, 1,270 and
1,296, 1,335, 1,413 per second, against 1,242, 1,371, 1,128.

## Changes

| change | workload | per second without | with |
|---|---|---|---|
| The gate waits only for a request's scopes, and not after a barrier | TPC-B | 707, 722, 1,076 | 1,110, 1,219, 1,327 |
| It ignores the unique keys of an insertion | Transfers | 647, 618, 705 | 767, 783, 876 |
| Finishers share a recent verification of locks | Seating | 2,030, 1,936, 1,716 | 2,810, 2,520, 2,682 |
| Only finishers with conflicting keys are verified | TPC-B | 1,025, 1,040, 1,617 | 1,110, 1,219, 1,327 |
| An exclusive cache of a sequence | Transfers | 443, 449, 369 | 569, 511, 405 |
| A planned identity value | Checkout | 260, 190, 203 | 462, 451, 558 |
| An opening advisory lock is no user code | Advisory lock | 195, 180, 185 | 252, 323, 273 |
| | The same at snapshot isolation | 156, 205, 143 | 290, 240, 228 |
| The leader announces the release of an advisory lock | Advisory lock, two series | 173, 187, 185; 273, 280, 234 | 172, 182, 211; 252, 323, 273 |
| **Removed** (ced5b8a0): a finished writeset passes its barrier | TPC-B | 1,162, 1,375, 1,387 | 1,242, 1,371, 1,128 |

Two of these gains are not established. The announcement stays because it serves waiters in order, where each used to race every 15 to
30 ms. The comparison of keys stays because its alternative asks each of n finishers' backends up to n times.
These were not measured alone: the verification during the hop to the dispatcher, the scope of a locking query, no gate for a write on
a fixed snapshot, and no barrier before a draw.

### The gate

**Invariant.** A request waits for each pending commit that can change its outcome, unless a barrier after its arrival has set its
required version. A commit of other rows gives the same result whether the request sees it or not.

`GateDependencies` uses the scopes of [freshness](scopes-and-result-cache.md). `COMMIT` depends on what its writes did, because a deferred
foreign key reads that again. A unique check needs no gate: it finds an uncommitted row, and waits for it. `NOWAIT` and `SKIP LOCKED` depend
on their whole table, because the scopes of a writeset can omit a row that it has only locked.

I rejected the reverse rule, that other replicas show a commit only once the home has it. It needs no gate, but a paused home would stall
their readers, and notifications and the change stream would need the rule too.

### The verification of locks

Serial rounds asked the backend of every pending commit before each submission. The round only had to order two writesets that share a
lock of which one has been lost. **Invariant:** two writesets that can share a lock are both submitted only if both transactions held
their locks at one instant. So the later finisher verifies the earlier ones, and any verification that began after its own last lock
suffices. The preparation of its commit proves its own locks, while its writeset travels to the dispatcher.

A lock marker conflicts with its whole table. So `SKIP LOCKED` in a subquery at first verified every other finisher, which saturated the agent.

### Sequences

A cache served only the transactions that began before its request, to keep [values in order](bugs/sequence-order.md). **Invariant:** an
exclusive cache serves later ones too, and the certifier commits an invalidation with the next draw of anyone else. Every transaction
that begins after that draw waits for the invalidation, as after `setval`.

| option | verdict |
|---|---|
| Tie the cache to the lease of its table | Any replica can call `nextval`, and a rollback leaves no writeset. Not built. |
| Validate the cache with a barrier | The backend would still wait for a reply file. Not built. |
| **Invalidate it through the log** | Chosen. That outdates all cached results, so a replica asks only after 1 s as the only user. |

The cache alone did not help the checkout: 257, 253, 211 against 252, 259, 301. Its identity columns [filled a native cache](native-leases.md)
for each row, with a reply file and an update of `pg_sequence`. `IdentityInsertion` instead adds the column to an `INSERT` of one row, with
`OVERRIDING SYSTEM VALUE`. The caller must have the privilege on that column, and the position of an invalid literal is corrected. A
statement without a column list, or with `DEFAULT` for that column, still fills the native cache.

### Advisory locks

A lock function counted as user code, so the holder wrote through capture triggers, and its `COMMIT` took 1.9 to 2.4 ms for an extraction and a
lock list. Without triggers, a schema change during the statement must abort the transaction, because a new function could hide the
built-in one. A migration tool waits for its lock during schema changes. So the exemption covers only transaction-level locks that are the
whole first run: the dispatcher waits for those without a backend, and repeats the run.

## What remains

The target of parity with the `remote_apply` peer (2 standbys, `commit_delay = 0`) is missed. These columns were not run alternately.
The first and the last are single runs of 3 to 7 s.

| per second | 02ad86f0 | after the changes | peer |
|---|---|---|---|
| TPC-B, `READ COMMITTED` | 804; 1,008 | 1,090 to 1,473 | 5,283 |
| Checkout | 257 | 451 to 713 | 3,124 |
| Seating | 1,548 | 2,520 to 2,810 | 8,198 |
| Advisory lock | 141 | 252 to 329 | 3,386 |
| Transfers | 407 | 767 to 896 | 3,424 |
| TPC-B, snapshot isolation | Not run | 868 | 2,378 |
| Checkout | 234 | 455 | 3,529 |
| Seating | 1,318 | Invalid: a section was sold out. | 7,334 |
| Advisory lock | 131 | 228 to 305 | 3,165 |
| Transfers | 467 | 726 | 3,203 |

The only alternating series ran at a load average above 130, in windows of 1 to 2 s, with JVMs that had run a tenth of their usual warm-up.
The sums of the balances were right afterwards, and the replicas were identical.

| per second | `READ COMMITTED` | peer | snapshot isolation | peer |
|---|---|---|---|---|
| TPC-B (02ad86f0: 294, 297, 378) | 444, 413, 414 | 2,475, 2,687, 1,988 | 358, 435, 495 | 1,445, 1,218, 1,277 |
| Checkout | 143, 169, 173 | 1,133, 1,604, 1,288 | 194, 175, 170 | 1,304, 1,435, 1,327 |
| Seating | 2,233, 1,191, 1,304 | 5,040, 4,407, 3,927 | 772, 812, 902 | 4,253, 942, 1,063 |
| Advisory lock | 168, 143, 176 | 2,025, 2,374, 2,045 | 144, 166, 148 | 1,666, 2,046, 1,772 |
| Transfers | 375, 361, 407 | 2,383, 1,813, 2,258 | 392, 333, 380 | 1,775, 1,746, 1,776 |

The median hold of a branch in TPC-B, at 1,350 per second:

| step | ms |
|---|---|
| Two round trips between the agent and the client | 1.1 |
| The `INSERT` in its backend | 0.4 |
| The writeset to the dispatcher, and its submission back | 0.5 |
| Certification | 1.7 |
| The stream, the previous chain, and its own commit | 1.0 |

Ten branches with 4.7 ms allow 2,100 per second, and the peer's rate implies a hold under 1.9 ms. The home's agent uses 0.8 to 0.9
cores in every workload but the advisory one, mostly on its one event loop, so each hop queues there. It spends about 600 µs on a TPC-B transaction under the
profiler: 44% in socket calls, and no other method above 3%. The checkout, whose rows rarely conflict, is bounded by that thread alone.

I left the permits and replays of snapshot isolation unchanged. Under 0.4% of its transactions reached the client as `40001`, and its rates
are 0.6 to 1 of those at `READ COMMITTED`.

The on-sale (scale 20, 128 connections) made 14,000, 12,700 and 13,600 per second at `READ COMMITTED`, between 19,500, 22,200 and
22,300 at the default level. All its writes then run at home, on that thread and without shared backends.

| next step | expected gain (reasoned) |
|---|---|
| Several event loops for the backends of one agent | The bound of the checkout, the seating and the on-sale; shorter hops in all others |
| Start a chain while the previous one commits; store sequence positions outside it | 0.3 ms, and 0.4 ms for serial keys |
| Submit at the finish | At most 0.2 ms, because the preparation of the commit takes the rest of that hop |
| Answer an opening advisory lock in the dispatcher | About 3 of its 14 ms |

Parity with the peer needs more than these: a lock holder pays six sockets for each statement, and the peer two.
