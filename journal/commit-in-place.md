# Commit in place, and READ COMMITTED on the replica

## Problem

A replica rolled each transaction back before certification and applied its writeset later. In that gap the next
waiter took the lock, read the old row, and was aborted by the applier. [The home replica](home-replica.md) needs
locks that last until the rows are visible. The retained locks of [contention](contention.md) only narrowed the gap.

All figures come from a 32-core machine that was shared, at load averages of 12 to 135. Only large factors count.

## Recognizing the transaction in the stream

| option | result |
|---|---|
| Equal changes and the verdict, as for sessions with temporary tables | The verdict travels through the dispatcher, which adds a hop to each hand-over. |
| Equal changes alone | Correct for the rows. But all updates that change no value have equal changes, and writesets of locks have none. |
| A transaction id in the stream | It changes a stored record. |
| **8 bytes after the encoded changes** | Chosen. Decoding ignores them. A large transaction has its own id. |

## Commits in version order

Two transactions that are ready at once touch different rows, but a snapshot must not see the later one alone.

| option | result |
|---|---|
| One round trip from the agent for each commit | Not built. Each version costs two process wake-ups. |
| Unordered commits with the check of [epochs](parallel-apply.md) | No check can share the snapshots of a statement at READ COMMITTED. |
| `PREPARE TRANSACTION`, and one connection that commits | Both steps flush the WAL. |
| **A chain of advisory locks** | Chosen. All commits of a batch are sent at once, and each version costs one wake-up. |

That wake-up is the limit. At a load average of 37, 64 clients made 1,620 commits per second, or 0.6 ms for each
link. At a load of about 45, a bare hand-over of an advisory lock between `pgbench` clients took 0.22 ms. It has not been
measured on an idle machine.

## From which version a key is certified

The plan was the applied version at the finish, because the applier never passes a lock without aborting its holder.
**That is false.** The applier takes no lock for a row that a writeset has only locked or referenced. It inserts a
child row past a local transaction that has deleted the parent. `CommitInPlaceTest` has four such cases.

Only versions that committed in place have held their keys as locks, so only they are skipped: all of them if nothing
was applied meanwhile, and otherwise key by key. I first did that at both levels, which oversold tickets at snapshot
isolation. The keys are recorded before the commit, because the waiter's reply can overtake that of the commit. A writeset
that relies on an unconfirmed commit waits for it.

A batch update of 100,000 rows beside six writers failed both of two tries with 40001 while large transactions
were still rolled back. In place it committed twice, and no writer failed.

## What else READ COMMITTED changed

- The capture triggers told client transactions from `VACUUM` by their isolation level. A parameter that only a
  superuser can set now marks the client's.
- `age(xmin) <= 0` no longer means "my row", and a `COPY` into an empty table can see others' rows.
- A row that is held `FOR KEY SHARE` can be updated by others, so the WAL names an old version of it. The extraction
  follows the chain, unless pruning has cut it. That takes an updater with a lower transaction id than the locker's.

## A pruned key-share lock

| option | result |
|---|---|
| 40001, unless the transaction has deleted rows of that table or written rows that reference it | The first version. If those were other rows, the lock had no key. If another row had reused the tuple id, it had that row's key. |
| Always 40001 | Not built. Every foreign key to a hot row could fail, and a transaction that deletes its locked row would never commit. |
| The table's exclusive key | Not built. It aborts the table's other writers, which do not retry at this level. |
| Holding a snapshot | Exact, but a portal does not survive `ROLLBACK TO`, and it breaks `COPY FREEZE`. |
| **Scan the table for rows whose `xmax` includes the locker** | Chosen. Later versions inherit the lock. It runs if the lock records lead to fewer distinct locked rows than there are records. Its cost was not measured. |

With the first version, 6 of the 8 cases of `PrunedKeyShareTest` lacked the key, and one got an error.

One case is open. The tuple id can be reused by a new version of another row that the transaction holds without a
key-share record of the same subtransaction, such as a parent that plain DML referenced before the WAL was tracked.
The count is then right, and the lock has no key. Scanning whenever the row is recent would close it, at the cost of
a scan in most commits that reference a hot row.

## Locks in subqueries and routines

CPU time of both PostgreSQL servers for one claim of a seat with `SKIP LOCKED`, with 32 clients at READ COMMITTED.
The columns were not run alternately:

| spelling | before | after |
|---|---|---|
| `SELECT … FOR UPDATE`, then `UPDATE` (unchanged, as a control) | 1.6 and 2.0 ms | 1.2 and 1.3 ms |
| A subquery | 5.0 ms | 2.5 and 2.7 ms |
| A CTE | 5.8 ms | 3.2 and 3.3 ms |
| A routine | 6.8 ms | 5.6 and 5.8 ms |

The control also fell, so a routine may have gained nothing. It still pays for the general extraction.

Reading the WAL took only 0.13 ms, which I had taken for the cause. The rest was two scans of the lock table, a new
plan for each search, and catalog queries for the row's image. The commit still waits for a flush of the WAL.

I designed, and did not build, one conflict key for "some rows of this table" between replicas, which needs no WAL.
At snapshot isolation it cannot tell whether two transactions at home locked the same unchanged row, and every
rollback with an unknown verdict would have failed all open lockers.

## Many clients

With 1,000 clients on TPC-B at scale 4, lock waiters took all 200 connections, and others got 57P03 after 5 s. A fixed
limit would cap clients that are far away, and would let one idle holder stop all work. `HomeAdmission` therefore
raises its limit while few statements run or no transaction ends. With a floor of 48, no client failed, and 1,000
clients made 150 to 340 commits per second between runs of 290 to 510 with 32. With a floor of 32, they made 340 to 930 once all
had connected, between runs of 430 to 680 with 32 clients. Those are intervals of 2 s, at load averages of 49 to 60.

## Applications and faults

| at READ COMMITTED | lazyrep, 2 replicas | one plain server |
|---|---|---|
| Quartz 2.5.0, 3 clustered schedulers, 8 threads, 320 jobs | Each fired once, without an error, in both of two runs. | Not run |
| Gitea 1.25.5, 8 users: 120 issues, 120 comments, 40 closes | No HTTP error; 111 s; 74 deadlocks of its background notifier | No HTTP error; 12 s; 21 deadlocks |
| The same, with one label and one milestone on every issue | 25 HTTP errors, all `40P01` | 3, all `40P01` |

Gitea takes those locks in two orders. Its transactions last longer here, so they meet more often. The load average
was about 130 during the run of 111 s, and was not recorded for the plain server's.

The history checker found no anomaly in 56,671 transactions at both levels. Meanwhile the home's committing backends
were terminated, its server and its agent were killed, and it, a dispatcher and each certifier were paused.
