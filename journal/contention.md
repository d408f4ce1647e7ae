# Contended rows

## Problem

Optimistic certification commits one writer of a row per round trip. With 16 PostgreSQL replicas and
256 clients, a counter made 185 commits per second, and buyers of the best seats needed 8.6 attempts
for each of 568 holds per second. The goals were 5,000 and twice a plain server for the counter, 2,000
holds at 1.5 attempts, and half a plain server's rate for skewed transfers. **The first is met. The
second is met only in some runs. The third is missed by a factor of 1.6 to 2.4.**

Figures are changes per second in single runs of 4 or 5 s on a 32-core virtual machine that ran nothing
else, unless they say "busy". Its host was shared, and the agents' JIT compilers were still working in
the early runs, so differences under 25% mean little.

| | plain, 256 clients | plain, fewer | before | chosen design |
|---|---|---|---|---|
| counter | 2,037 RC; 1,681 RR | 2,759 and 3,039 (8, RC) | 185 | 9,117, 9,884, 10,533 |
| best-available | 548 RC; 661 RR | 3,705 (16, RC) | 568 | 1,608 cold, then 2,004, 2,097, 2,255 |
| transfers, RR | 8,619 and 8,415 | 7,151 (32) | 1,327 | 1,998, 2,263, 2,988 |

## What is learned: statement shapes, not keys

I planned to route by conflict key. A dispatcher knows a transaction's keys only after it has run, so
it learns the shape of the first statement instead. A shape is contended when a moving average of its
losses reaches a quarter. The price is that cold rows queue with hot ones of the same shape. `on-sale`
never got there: at scale 20 and 19,600 per second it had 43 conflicts, no group and no permit. Its
remaining cost is a map lookup per transaction and per commit. That code had 10 of 2,765 CPU samples of a
busy dispatcher (0.4%). Goodput varies between runs by far more than the permitted 3%, so I did not
compare it on and off.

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

## Transfers: a limit per shape helped little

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
and for apply. This limit is now the fallback for transactions whose row cannot be predicted.

## Transfers: a queue per row, and shedding

**The bound.** One client needs 4.7 ms for a transfer, and 18.7% of transfers touch the hottest account.
If none is given up, a closed loop makes at most 1 / (0.187 × 4.7 ms) = 1,140 per second. Half of the
plain server's 9,485 would need 1.1 ms from one commit to the next, for five client round trips, an
fsync and an apply. Starting the successor on uncertified rows would shorten that, but it would show a
client a value that may never commit. So every higher figure, the plain server's too, comes from
failing hot transfers, and a rate means nothing without the share that is given up.

**The design.** The hash of the first statement and its values names a semaphore with one permit. The
releaser passes its version on, and the semaphore's replica starts to apply it while the grant travels.
The successor runs there, on the barrier that it sent when it arrived. `RowPredictor` allows this only
if equal values have led to a common conflict key and different values have not. Otherwise a first
statement that reads one settings row would serialize a whole application.

Single runs of 5 s with 256 clients, on one warm cluster per group of rows:

| design | queue | shed readers | per second | given up | median, ms |
|---|---|---|---|---|---|
| limit per shape (before) | | | 1,564 | 22.1% | 43 |
| unlimited queue per row | none | | 1,073 | 0 | 6 |
| overflow fails at its first write | 8 | 32 | 2,271 | 18.4% | 14 |
| its retries fail before they read | 8 | 8 | 3,023 | 31.3% | 19 |
| the same | 8 | 4 | 2,726 | 26.3% | 13 |
| the same | 8 | 2 | 2,717 | 20.8% | 9 |
| **the same, chosen** | 16 | 4 | 2,988 | 26.0% | 12 |
| another cluster: the same | 8 | 16, 32, 64 | 2,633, 2,458, 2,465 | 37%, 40%, 40% | 38 to 40 |
| the same | 2, 16 | 32 | 2,112, 2,532 | 43%, 35% | 65, 27 |
| the same, successors on any replica | 8 | 32 | 2,563 | 43% | 27 |
| plain PostgreSQL | | | 9,485 | 24.3% | 5 |

The unlimited queue reaches 94% of its bound, and remains as a setting for users who prefer waiting.

I expected cheap refusals to reach 4,200 per second. Unthrottled, they probably saturated the four
event loops (the dispatchers used 3.3 cores), which lengthens every round trip of the permit holders,
so the hot rows committed less and 40% were given up. Letting few shed transactions read at once
parks the surplus clients, and makes the rate independent of their number. The remaining limit is CPU:
17 cores for 3,000 commits per second. More event loops were not tried.

Refusing every overflow at its first statement would be cheaper still, but would fail transactions that
only read. Only a session whose write has just been refused is treated so.

## Best seats again: no more margin

Sending the barrier on arrival gave 2,300 against 2,206, which is within the noise. With 24, 32, 48, 64
and 96 permits, warm runs made 1,781, 1,953 to 2,155, 2,121 to 2,313, 2,120 and 1,772 to 1,976. CPU per
hold rises from 3.3 ms at 24 permits to 7.4 ms at 96, probably because all scans lock the same buffers.
The first 30 s of a new cluster give 1,630 to 1,790, while the agents use up to three times their later CPU.

## Repeated runs of the chosen design

Commit c10b9e8, on a new cluster each time, alternating with the plain server. The columns ran from left
to right, so the first has the coldest JVMs, after 30 s of warm-up. "Host wait" is the CPU time that the
host withheld from the virtual machine during that row. No run had an anomaly.

| host wait | transfers, 256 clients | 32 | 1,024 | best-available | counter |
|---|---|---|---|---|---|
| 1,013 s | 284 | 1,295 | 1,577 | 1,624 | 8,001 |
| 159 s | 2,263 | 1,504 | 2,227 | 1,766 | 8,654 |
| 48 s | 1,998 | 1,046 | 3,000 | 2,133 | 11,738 |

Transfers given up: 21 to 25% with 256 clients, 9% with 32, and 24 to 25% with 1,024. The plain server
made 8,566, 1,562 and 9,717 transfers per second, at host waits of 56, 233 and 0 s, and gave up 24 to 25%.
The 2,988 above came from a cluster that had run for two minutes, and was the best of a search.

The history checker's bank model passed with 96 clients and a queue of 2, while three replicas and two
certifiers were paused and killed in turn. One dispatcher alone shed 2,523 transactions in that run.
