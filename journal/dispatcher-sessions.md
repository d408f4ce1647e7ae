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
