# The home replica, READ COMMITTED and moves

## Problem

Contention control recognized three forms of first statement ([contention](contention.md)). `SKIP LOCKED` in a
subquery ran at 0.02 times a plain server, and a counter in the middle of a transaction at 0.12. Applications
that expect to wait for a lock failed: they have no retry loop.

## The design

All transactions that lock run on one replica and keep their locks until they commit in place. The dispatcher
decides who goes there. Certification still checks every writeset, so no result depends on that decision.

| question | chosen | rejected, on paper |
|---|---|---|
| Where the claims live | In the leader's memory, with a lease of 4 s. A refusal is logged as an ordinary abort, so no stored format changes. Dispatchers restore the claims after an election. | In the replicated state: a new snapshot format, for state that expires in seconds. |
| When barriers report a claim | After a log entry without effect, so that they include every writeset that was not refused. | At once: a writeset in flight could defeat the first lock holder. |
| How many homes | One. Deadlock detection stays native. | One for each table or key: a transaction does not know its later rows. |
| A foreign writer of a homed table | It is refused and runs again at home. If it cannot, it is certified where it ran. | Always refusing it starves sessions with temporary tables and large loads. Taking its row locks at home before certification would be exact, and needs a second apply path. |
| Reads before the first write at READ COMMITTED | Each deterministic one is a transaction of its own, with the result cache, hedging and execution during the barrier. Anything else starts the transaction at home. | Moving the transaction, which must carry `now()`, savepoints and cursors along. |
| An autocommit statement at READ COMMITTED | It first runs at snapshot isolation, anywhere, if it cannot observe its level. | Always at home: writes would not spread, and without conflicts no counter would be found for a group. |
| The losers of a row at snapshot isolation | A permit for the hash of the row's scope, taken after the loss. | Letting all replay at once: each commit defeats every waiter. |

The predictor of rows from first statements, its shedding, the adaptive limit for each shape and the retained
locks are deleted. Statement groups stay: a row that is locked through certification commits a few hundred
times per second.

## Wrong guesses

- I asked for the keys of a lock holder to be certified from the end of its wait at both levels, as PostgreSQL
  does. At snapshot isolation that sold 43 of 40 tickets: the successor counts on its old snapshot. It now loses
  certification there, and a replay commits it if its results are the same.
- I took "every result is the same" for sufficient. Four black-box cases that pass on one server expect exactly
  one commit of two blind updates, after a `count(*)` of the table or a pause with the row written. A scan of the
  conflicting table, or a pause of 150 ms after a write, therefore prevents a move.
- Predicting the home from the first statement alone sent a whole shop there, because browsing and checkout both
  begin by reading the customer. On a quiet 32-core machine it fell from 2,630-2,840 to 2,020-2,320 per second.
  Unless half of its kind need the home, a transaction now moves before its first effect.
- A failed move left the transaction ready for another replay, which `ROLLBACK TO` would have started after its
  advisory locks were released. I found that by reading, and it has a test.
- A lone session got 40001 when it locked a row after statements that cannot be replayed, because its previous
  transaction had named another replica as the home. While the home is almost idle, every transaction starts there.
- A Parse could start a move, whose replay waited for a row. pgbench prepares synchronously, so it hung when a
  client on the same thread held that row.
- Aborts by a schema change counted as conflicts. On 16 machines, one `ADD COLUMN` homed the on-sale for 3 s, at
  3,000 instead of 60,000 per second. Only conflicts of rows count now, and none above 3,000 commits per second.
- I blamed the home for a `counter` at a third of the previous release's rate (1,218-1,455 against 4,161-4,937, in
  alternating runs), and kept groups and their statements out of it. That gained nothing measurable. The cause was twice as many
  event loops, each with its own queue, and so groups of 31 instead of 75. One loop now runs a dispatcher's groups:
  they have 96 statements, and the rate went from 2,797-3,363 to 5,631-5,910.

## Measurements

Single runs of 5 to 6 s with 32 clients, on a 32-core machine that was shared, at load averages of 35 to 90. The
peer is `remote_apply` with one standby, in the same minute, and lazyrep has two replicas. Only large factors
mean anything. Each cell is commits per second for lazyrep and for the peer.

| workload | READ COMMITTED | REPEATABLE READ |
|---|---|---|
| pgbench TPC-B, scale 10 | 1,136 and 2,997 | 1,113 with none given up, and 1,893 with 7.8% |
| TPC-C, 2 warehouses | 164 and 674 | 253 and 1,028 |
| SmallBank | 1,184 cold, then 2,485, and 6,004 | 1,260 and 10,511 |
| SEATS | 1,208 and 6,289 | 1,558 and 6,740 |
| `best-available` | 471 and 1,235 | 453 with none given up, and 561 with 9% |
| `counter`, 256 clients | 2,288 and 318 | 1,663 and 255 |
| `transfers` | | 401 with none given up, and 1,449 with 11% |

With one client, a TPC-B statement at READ COMMITTED took 1.8 ms, of which the barrier was 0.8, and the commit 4.8
ms. The whole transaction took 3.4 ms on the peer. A lock is held across those statements, so this latency is the limit.

So a later query now runs during its barrier, and again in the same transaction if it was stale. In TPC-C, 13,887
statements did that and 462 ran twice, which left 7,481 barriers for 21,116 batches. Its gain in throughput was below the
noise. Writes still wait: repeating one needs a savepoint, and a replay of the transaction could end in 40001. I
did not let home writesets bypass the leader's pacing, which took 0.3 to 0.8 ms of each commit.

Other spellings, with 32 clients at load averages of 45. lazyrep gave up no transaction.

| workload | READ COMMITTED | REPEATABLE READ |
|---|---|---|
| `SKIP LOCKED` in the subquery of an autocommit `UPDATE` | 1,041 and 3,554 | 739, and 2,297 with 2.8% given up |
| The same in a CTE, after an `INSERT` | 601 and 2,315 | 355, and 1,181 with 2.7% |
| A counter between two `INSERT`s | 94 and 223 | 50, and 285 with 65% |
| Skewed transfers | 742 and 1,913 | 573, and 3,290 with 5.6% |
| An update of 2,000 of their rows, beside them | 1.8 and 2.7 | 0.95, and 0.24 with 99% |

TPC-B at READ COMMITTED made 233, 334 and 466 per second with 32, 256 and 1,024 clients, without an error, while
the machine's load changed. **The goal of the peer's rate is missed on this machine, by a factor of 2 to 8.**
