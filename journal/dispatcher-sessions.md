# Sessions, batches and retries at the dispatcher

**Problem.** A dispatcher must speak the whole PostgreSQL protocol, send as few requests to replicas
as possible, and hide conflicts and replica failures whenever the client cannot tell.

## Threads

Each event loop owns its sessions, replica links, certifier client and version vector. The other
option, one shared barrier and one link to each replica, batches better, but costs two thread
hand-offs for each transaction. It was not built. Only cancel keys and meters are shared.

## Batches

Messages become operations until something needs a result: Sync, Flush, COPY, a command of the
dispatcher, or 4,096 operations or 1 MB. Requests to a replica for each transaction type:

| transaction | Runs |
|---|---|
| autocommit statement, or a pipelined `BEGIN ... COMMIT` | 1 |
| interactive, n statements, only reads | n, and an Abort that nobody waits for |
| interactive, n statements, with writes | n + 1 |

Parse and Close take effect when they are read, because later messages of the batch depend on them.
The first design undid them by the index of the failed operation. That index does not exist when a
replica dies after part of a result was streamed. The undo log now counts the ParseComplete and
CloseComplete messages that the client was sent, which covers every case with one rule.

## Table sets without a wait

A statement whose analysis is not cached has three options:

1. Wait for the analysis. Every new shape pays a round trip, and bulk loads have many shapes.
2. Require all tables. A first read of `events` then fails while all replicas are behind on `seats`.
3. Start with all tables, fetch the analysis in the background, and send the attempt again with the
   lower version if it is still held back.

The third is built. It costs nothing on a healthy cluster and up to one heartbeat on a lagging one.

**A wrong guess.** A cache keyed by the barrier's schema version looked sufficient. It is not:
engines resolve names in their newest catalog, so a view that is redefined while a transaction is
open can reach a table that is stale in its snapshot. Each result now carries the replica's schema
version, and a transaction that relied on an analysis aborts if that version passed its barrier.

**A bug that a test found.** Reading from a client stopped only when the session had last seen a
complete message. A client that kept sending COPY data during a Run was buffered without a bound.

## Sending an attempt twice

One 2 ms timer for each loop checks all waiting batches, instead of several timers for each
transaction. An attempt goes to a second replica after `max(4 ms, 4 x median latency)` if its
replica is silent, has reported that it is behind, or takes 4 times the usual time of that statement
shape. A fixed delay was rejected: it doubles every long statement, and doubles the load exactly
when the machine is saturated. Duplicates are limited to 1 in 25 attempts, unless the replica has
been silent or behind for 50 ms.

## Locks

The certifier offers only "try once", so waiters poll with a backoff of up to 30 ms.

A first statement that must wait for an advisory lock gives up its attempt and runs again once it
holds the lock. Waiting inside the attempt has two faults. Waiters fill the engine's connection pool,
so the owner cannot run the statement that unlocks. And each waiter's snapshot precedes the owner's
commit, so it aborts at certification.

There is no cluster-wide wait-for graph. A session that holds locks or has written gets 40P01 after
5 to 7.5 s of waiting, also if there is no cycle. A session that holds nothing waits without a limit.

A fence stops every writer of a table, so an ordinary statement gets one only after 2 losses with a
large writeset, or after 10 losses and 1 s. Escalating on run time was rejected: under overload every
statement is slow, and all of them would fence the busiest table.

## Admission

An on/off gate on the lag would release its whole queue at once and cause the next spike. Instead
the rate of updates falls by 30% every 20 ms while the lag exceeds its target and does not shrink,
and rises by 10% while the lag is within the target. The lag is that of the replica at the first
quartile, so slow replicas do not count. The floor is 250 updates per second for each loop.

## Writers that meet a fence

At first an interactive transaction that was fenced got 40001 at once. Under 2,000 on-sale
transactions per second (3 PostgreSQL replicas, a busy machine), five DDL statements and one update of
10,000 seats caused 253 such errors, and one client used up its 10 attempts. A fence is no conflict,
so the dispatcher now submits the same writeset under a new id until the fence is gone.

## Admission thresholds

The first guess was a target lag of 15 ms and a backlog of at least 64 versions. It never engaged
with large writesets. The test: 3 PostgreSQL replicas, 128 pgbench clients that each update 20 seats
in a closed loop, and 500 reads of `seats` per second. The runs alternated, 7 s each, on a busy
machine (load average about 40 on 32 cores).

| target, backlog | updates/s | read p50 (ms) | read p99 (ms) |
|---|---|---|---|
| 15 ms, 64 | 3,968; 3,215; 4,127 | 15.5; 18.5; 16.5 | 42; 54; 37 |
| 8 ms, 16 | 4,344; 3,883; 3,334 | 12.7; 12.4; 13.6 | 33; 38; 39 |

The second is the default. The two values were changed together. Closed-loop `on-sale` with 256
connections delayed no update with it in two warm runs, and 1,275 in the first run on new tables. Read
p99 is still above 25 ms here, and the thresholds have not been tuned on an idle machine.

## Other measurements

All on a busy machine, with 3 PostgreSQL replicas.

- 10,000 connections with 12 prepared statements each: 282 MB resident, 91 MB of live heap.
- One replica paused for 3 s, and later only the engine of another, at 2,000 transactions per second:
  no failure, and read p99 at most 27 ms in each second of that part of the run.
- A statement with a 50 MB parameter once took 13 s instead of 1 s. The likely cause is that
  receiving it silenced each replica in turn, so that it was sent on to the next. The delay before a
  resend now grows by 50 ns for each byte, and doubles with each resend.
- Random message sequences were compared with PostgreSQL 15. That found `LOCK`, `DECLARE` and
  `SET LOCAL` outside a block, and `VACUUM` in a pipeline. What still differs is which of two errors
  is reported, and a few statements that are accepted where PostgreSQL gives 25001.
