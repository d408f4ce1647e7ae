# Index builds, validations and new columns beside the writers

`CREATE INDEX CONCURRENTLY` on 40 million rows stopped all commits for 49 s, because every replica built
the index in log order. All figures below are from one machine that others shared, with a load average
of 50 to 80 on 32 cores. Only counts and large factors mean anything.

## Where the build happens

| option | outcome |
|---|---|
| Apply it early, like a large transaction | Not built. An uncommitted `CREATE INDEX` blocks the writes of its table. |
| Log an invalid index, build it, and log that it is valid, as PostgreSQL does | Not built. Creating the entry takes a lock that aborts the open writers, and a lost dispatcher leaves an invalid index. |
| **Build a hidden index on each replica outside the log, and log one rename** | Before that commit nothing is replicated, so every failure means "drop it". A replica without it builds in order, and delays only itself. |

The dispatcher polls, and a replica discards a change that nobody has asked for in 10 s. No message is
therefore needed after a lost dispatcher, and a replica that restarts joins with the next poll.

The statement is first tried on an empty copy of the table. That gives the server's errors, its generated
name and the checks of all DDL without a lock. It also tells, *before* the index exists, whether the
applier must stop writing that table as the superuser: PostgreSQL folds the constants of an index's
expressions at each insertion, even while the index is not ready.

A build holds a snapshot, which stops pruning. A busy cluster therefore builds on a quarter of its
replicas at a time, and routing reserves those. That was chosen from the figures in
[old snapshots](old-snapshots.md), and not compared here with building on all at once.

## A committed row always wins

A replica that has not finished its build accepts rows that another's index rejects. That applier stops
its builds, clears `indisready` and applies the batch again. The build then starts over and meets the row
itself, so that the client gets PostgreSQL's own error, and no apply error needs an attribution.

- The catalog omits pending indexes. With them, an update in place would have skipped the new unique
  column on some replicas only. In return such an update can collide while values move between rows, so
  the first retry uses deletions and insertions.
- A finished index is made invalid again until its commit. Otherwise clearing `indisready` would need the
  exclusive lock, and foreign keys and `pg_dump` would find it.
- Two checks took a pending index for a real one: the refusal of writes beside an unready unique index,
  and the trial of large rows. The second was found by a test.

## Not aborting the writers

| option | outcome |
|---|---|
| An exclusive commit behind a fence | It aborts every open writer. A replay hides that only without `RETURNING id` or `now()`. It remains the fallback. |
| A shared key in every writeset | Not built. It costs every transaction, and cannot tell two builds apart. |
| Three logged phases | Not built. It needs durable state on replicas, and somebody to end it. |
| **Writers that a complete index has checked carry a token** | The certifier exempts them from the commit with that token. Its state fits the existing table versions. |

My first rule counted a member with a snapshot older than the last unchecked commit as unchecked. Under
load that never ends, because each such commit makes all open transactions old. Ignoring those members
was wrong too: one can duplicate an unchecked row that it has not seen. So there are two versions, and
`ChangeGroupsTest` finds a duplicate if either is omitted.

Members of a unique index add its keys, replace updates in place, and invalidate all scopes of the table.
That lasts only for the last two phases, which follow the builds.

A statement whose run overlapped the commit was still aborted, once in 576 transactions, because its
analysis had become outdated. These commits add no trigger, so they are now exempt from that check. Three runs
of 42 changes beside ten writers then had no error in 14,123 transactions.

Four writers that never retry, with `RETURNING id` and `clock_timestamp()` in each transaction, had no
error during three builds, a drop, a `REINDEX` and a validation. In 110 s with 10 kills and 4 pauses of
replicas, the history checker ran 373 migrations and found no anomaly. 34 of 77 unique builds met a duplicate.
Two further runs with failures of dispatchers and the certifier found none either: one with large transactions
and a wiped replica, and one on PostgreSQL 18.

## VALIDATE CONSTRAINT

Writers have obeyed a `NOT VALID` constraint since its own commit, so one scan at any later snapshot is a
proof. The origin scans without a fence, and replicas mark the constraint before they repeat the
statement, which then does nothing. That needs no parser, and works in a transaction block.

## ADD COLUMN

Its fence covered the origin's execution, the trial and the apply. If the server shows that the command
checked no row, it may commit after any other writes, and needs no fence. The origin's applier then waits
for it, for up to 500 ms, since the statement took up to 183 ms here. After a failure it
takes the fence. It never takes the path of large transactions, which would lock the table on all replicas.

At first it also lost the limit on its lock wait, which only fence holders had, and waited forever for an idle
writer on its replica. A deferred fence now counts for that limit.

Twelve alternating rounds on three replicas, with four writers and two readers of the table. Median and
range, in ms:

| | fourth longest write | longest read |
|---|---|---|
| No schema change | 21 (15 to 25) | 16 (13 to 29) |
| With the fence, as in a transaction block | 163 (114 to 231) | 48 (23 to 71) |
| Without it | 48 (34 to 78) | 46 (33 to 81) |

## Beside the on-sale

One run at 2,000 transactions per second, on three replicas with a million seats: two new columns, two
index builds and a drop on `seats`. No transaction failed or got `40001`, and the longest gap between commits
was 146 ms. The worst second's update p99 was 311 ms at a new column and 127 ms at an index, against 28 to
128 ms without a migration. An earlier run at 3,000 per second proved nothing: the machine could not sustain
that rate even before the first statement.

## Open

- `DETACH PARTITION CONCURRENTLY` is ordinary DDL. It scans nothing, but aborts the open writers of the tree.
- A replica that lags for more than 10 s at the commit has discarded its index, and builds it in order.
- A session with temporary tables builds in the ordinary way, because only its replica can resolve its names.
