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

### The remaining shortcuts, each alone

The table above left six gains open. These runs used 10 cores of their own, but the VM's other cores were saturated, and one client's
TPC-B transaction took 12 ms. So the rates are low, and only neighboring windows compare. Series A has three runs of 3 s for each
side. Series B is one `pgbench` run, in which the switch alternates every 1.5 s. Both are at `READ COMMITTED` unless marked SI.

| shortcut | workload, series | per second without | with | verdict |
|---|---|---|---|---|
| The announcement of an advisory lock's release, against polls every 15 to 30 ms | Advisory lock, A | 123, 113, 122 | 184, 181, 126 | Kept: 10 of 11 pairs. In B, the p99 falls from 890 to 428 ms. |
| | B | 155, 117, 213, 183, 197, 188, 262, 284 | 281, 157, 219, 211, 218, 236, 238, 295 | |
| Only finishers with conflicting keys are verified | TPC-B, A | 554, 693, 693 | 628, 909, 785 | Kept: 12 of 17 pairs, and 11% in B |
| | Transfers, A | 325, 504, 221 | 339, 453, 427 | |
| | Checkout, A | 205, 363, 387 | 260, 354, 310 | |
| | TPC-B, B | 961, 1,055, 1,064, 1,101, 1,067, 1,179, 1,113, 876 | 1,298, 1,447, 1,328, 1,124, 1,088, 1,059, 1,066, 942 | |
| The verification runs during the hop to the dispatcher | TPC-B, A | 440, 619, 617 | 628, 909, 785 | Kept: 12 of 14 pairs, and 17% in B |
| | Transfers, A | 381, 341, 259 | 339, 453, 427 | |
| | TPC-B, B | 905, 875, 1,069, 1,086, 1,024, 1,179, 991, 864 | As above | |
| A locking query waits only for its scope | Transfers, A | 294, 371, 393 | 339, 453, 427 | Kept: 11 of 14 pairs; 22% for the checkout, and 4% in B |
| | Checkout, A | 220, 266, 274 | 260, 354, 310 | |
| | Transfers, B | 959, 858, 748, 668, 701, 669, 669, 633 | 760, 874, 845, 670, 692, 919, 734, 625 | |
| No barrier before a draw | Transfers, A | 524, 456, 372 | 339, 453, 427 | Kept: 33% for the checkout with its four draws, and nothing for one draw. It only deleted code. |
| | Checkout, A | 200, 232, 264 | 260, 354, 310 | |
| | Transfers, B | 812, 761, 836, 795, 736, 762, 596, 589 | As above | |
| No gate for a write on a fixed snapshot | Transfers SI, A | 225, 281, 292 | 207, 293, 439 | **Removed** (added in ced5b8a0): 16 of 25 pairs, and -3 to 18%, which is within the noise |
| | Checkout SI, A | 370, 411, 377 | 263, 425, 444 | |
| | TPC-B SI, A | 794, 643, 650 | 608, 663, 763 | |
| | Transfers SI, B | 635, 785, 620, 239, 765, 594, 593, 535 | 766, 908, 876, 393, 577, 585, 587, 528 | |
| | TPC-B SI, B | 843, 812, 926, 761, 701, 628, 981, 945 | 847, 928, 942, 780, 1,004, 684, 819, 894 | |

[Predicted footprints](predicted-footprints.md#speed) have their own page.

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

**Invariant:** a value is planned only for the first execution of a run, so a session's values rise in the order of its statements. With
`PLAN_DRAW_AFTER_EXECUTE`, `test_planned_identity_values.py` finds a value that is below those of the preceding statement.

### Advisory locks

A lock function counted as user code, so the holder wrote through capture triggers, and its `COMMIT` took 1.9 to 2.4 ms for an extraction and a
lock list. Without triggers, a schema change during the statement must abort the transaction, because a new function could hide the
built-in one. A migration tool waits for its lock during schema changes. So the exemption covers only transaction-level locks that are the
whole first run: the dispatcher waits for those without a backend, and repeats the run.

`test_advisory_fast_paths.py` checks two invariants.

| invariant | injected fault | its effect |
|---|---|---|
| An exempt statement calls nothing but built-in functions that cannot write. | `IGNORE_CODE_BESIDE_LOCK_CALL` | The write of a function that computes the key is lost. |
| The announcement of a release only advances the next request, and the log decides each grant. | `TRUST_LOCK_ANNOUNCEMENT` | The waiter does not hold its lock. I expected two holders, but the confirmation of its reply ends its session first. |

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

### The on-sale beside a job queue and a migration

The target is 0.95 of the rate alone, and it is missed. The cluster had 4 replicas on 10 cores of a saturated VM, at scale 40 with 160
connections in a closed loop. Four clients at `READ COMMITTED` each inserted a job, and took one in a function with `SKIP LOCKED`. They were
offered 100 jobs per second, and completed 24 to 48. Each window of 10 s had one `ALTER TABLE orders ADD COLUMN`, near its eighth second.

| | alone | beside | ratio |
|---|---|---|---|
| Per second, whole window | 12,042, 13,633, 10,922 | 7,703, 9,293, 8,103 | 0.64, 0.68, 0.74 |
| Per second, the 7 s before the migration | 10,590, 13,002, 10,249 | 9,479, 12,146, 9,473 | 0.90, 0.93, 0.92 |
| Update p99, ms | 87, 76, 88 | 556, 328, 182 | |

The statement took 0.6 to 2.2 s, and some updates waited 1.4 to 2.8 s. In a closed loop they soon hold every connection, so the migration
costs about 2 s of all traffic. I did not profile that stall. One transaction got `40001`, and no answer was wrong.

### The limit

This profile is that of the home's agent at 587 TPC-B transactions per second, on the saturated VM. Its event loop used 0.76 cores, and all
its other threads 0.02.

| share of that thread's 5,649 samples | % |
|---|---|
| Socket writes, mostly the wake-up of the receiver | 29 |
| Socket reads and `epoll_wait` | 12 |
| The message codecs | 7 |
| The grants of leased tables, and their sets | 6 |
| The verification of locks and the gate | 5 |
| All other classes, of which none is above 2.3% | 41 |

So no local change can give the factor of four. Every design that was built against it is in the tables above: they shorten the hold of a
lock or remove work from this thread, and together raised TPC-B by about 40%. None of the following is built.

| next step | expected gain (reasoned) |
|---|---|
| Several event loops for the backends of one agent | The bound of the checkout, the seating and the on-sale; shorter hops in all others |
| Start a chain while the previous one commits; store sequence positions outside it | 0.3 ms, and 0.4 ms for serial keys |
| Submit at the finish | At most 0.2 ms, because the preparation of the commit takes the rest of that hop |
| Answer an opening advisory lock in the dispatcher | About 3 of its 14 ms |

Parity with the peer needs more than these: a lock holder pays six sockets for each statement, and the peer two.
