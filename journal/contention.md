# Contended rows

## Problem

Optimistic certification commits one writer of a row per round trip. With 16 PostgreSQL replicas and
256 clients, a counter made 185 commits per second, and buyers of the best seats needed 8.6 attempts
for each of 568 holds per second. The goals were 5,000 and twice a plain server for the counter, 2,000
holds at 1.5 attempts, and half a plain server's rate for skewed transfers. **The first two are met,
the second narrowly. The third is missed by a factor of 2.7.**

Figures are changes per second in single runs of 4 or 5 s on a 32-core virtual machine that ran nothing
else, unless they say "busy". Its host was shared, and the agents' JIT compilers were still working in
the early runs, so differences under 25% mean little.

| | plain, 256 clients | plain, fewer | before | chosen design |
|---|---|---|---|---|
| counter | 2,037 RC; 1,681 RR | 2,759 and 3,039 (8, RC) | 185 | 9,117, 9,884, 10,533 |
| best-available | 548 RC; 661 RR | 3,705 (16, RC) | 568 | 1,608 cold, then 2,004, 2,097, 2,255 |
| transfers, RR | 8,619 and 8,415 | 7,151 (32) | 1,327 | 1,554, 1,606 |

## What is learned: statement shapes, not keys

I planned to route by conflict key. A dispatcher knows a transaction's keys only after it has run, so
it learns the shape of the first statement instead. A shape is contended when a moving average of its
losses reaches a quarter. The price is that cold rows queue with hot ones of the same shape. `on-sale`
never got there: at scale 20 and 19,600 per second it had 43 conflicts, no group and no permit. Its
remaining cost is a map lookup per transaction and per commit. I did not measure goodput on and off.

A cure hides its own evidence, so the state expires after 1 s, doubling to 16 s. Relearning costs a
counter about 800 lost attempts in 50,000 commits.

All event loops meet at a semaphore on the replica that rendezvous hashing selects. A permit is only
advice, with a lease of 200 ms, so no promise depends on it.

## Counter: groups

A loop that gets the only permit runs its queued statements in one transaction of a synthetic session,
through the ordinary barrier, retry and certification code. The barrier follows the permit, so it also
gives the predecessor's version. Four loops with 64 statements each take turns about every 6.5 ms, and
the whole cluster uses under 5 cores. Merging the loops' groups on the replica could give more. I did
not build it, because several dispatchers would share one submission.

What a shared transaction can get wrong:

- An error of statement k can depend on predecessors that never commit. They run again by themselves,
  and only a first statement's error is reported.
- A deferred constraint could be repaired by the next statement. A group checks immediately.
- `currval`, settings and notifications belong to one session. Such a result dissolves the group. So
  does a schema change, which could have added a trigger. That first suspended grouping for the whole
  period of up to 16 s, and now does for 0.5 s.

The embedded engine needed no change: 6,580 per second with 3 replicas, busy.

## Best seats: one replica, retained locks, alternation

The switches of this and the next comparison are in commit 7583226.

| design | permits | holds per second | attempts |
|---|---|---|---|
| any replica (before) | none | 568 | 8.58 |
| one replica, locks end at the rollback | 96 | 1,230 | 2.24 |
| locks kept until apply | 96 | 622 | 2.24 |
| locks kept, scans and apply alternate | 160 | 796 | 2.30 |
| the same | 96 | 1,077 | 1.51 |
| the same | 48 | 1,618 cold, 2,080 | 1.07 |

Keeping locks is worse than nothing unless scans stop during the apply: a scan takes the rows between
the rollback and the applier, and then blocks it. I expected more permits to help, and they hurt,
probably because a round of scans outlasts the applier's timeout of 20 ms, which is now 40 ms. I did not
run the two weaker designs at 48 permits. Commit in place would close the gap without alternation, but
costs the applier a round trip for each hold, and I did not build it.

A hold costs 5 ms of PostgreSQL CPU, mostly the scan over sold seats. On a busy machine with two
clients, COMMIT took 1.95 ms, and 1.3 ms once it skipped locked rows that were also written. Forcing a
generic plan there gained nothing measurable.

Reading that code showed a bug: the rows that a transaction's last batch locked were a parameter of the
extraction, which was written before they had been returned. On a table with a foreign key those locks
were never certified. The extraction now waits for them.

The embedded engine has no locks to keep. Its limit adapts down to one transaction, and it made 65 holds
per second, busy.

## Transfers: nothing helped much

| design | permits | per second |
|---|---|---|
| spread evenly | 32, 64, 128 | 728, 799 and later 1,240, 1,050 |
| packed like other traffic | 32, 64, 128 | 926, 1,137, 1,099 |
| spread, polling for the applier's blockers after 2 ms as before, not 0.3 ms | 64 | 1,043 |
| one replica, locks kept until apply | 32 | 601 |
| one replica, locks not kept | 32 | 991 |

I guessed that the blocked applier was the limit, then that spreading would relieve it, and that one
replica with locks would behave like one server. None held, and all three are removed. What remains is
a limit on concurrency that follows the loss ratio: 985, 1,554 and 1,536 per second with 32, 256 and
1,024 clients, while the plain server falls to 4,809.

A fifth of the transfers touch the hottest account, so nobody commits them all at these rates. Both
systems give up 22 to 24% after ten attempts and need 5 attempts per commit. The rate therefore
measures the cost of an attempt of five round trips: 44,000 per second on the plain server and 8,000
here, where each round trip also crosses a dispatcher and an agent and each attempt waits for a barrier
and for apply. Queuing by key would end the failures, but the hottest row could commit only about 200
times a second, like the ungrouped counter, which would cap a closed loop near 1,000.
Refusing hot transactions at the dispatcher would raise the
figure and help no client, so I did not do it. The way forward is a cheaper interactive round trip.
