# The CPU cost of replay on PostgreSQL

## Problem

Sixteen replicas on one machine each apply 12,000 writesets per second, so one microsecond per
writeset costs 0.2 cores. The target is half a core per replica, which is 42 µs.

## Method

`scripts/measure-apply` replays 207,000 writesets of a real on-sale at scale 200 through the product's
applier, on PostgreSQL 15. Figures are CPU µs per writeset. The machine had a load average of 30 to
110, and the same variant differed by 20% between runs. So four or five variants ran at the same
time, each on its own server, and identical ones then agreed within 2 to 10%.

## Where the time goes

Medians of three runs, before and after the changes here and in `postgres-server.md`:

| writesets per batch | applier before | applier after | other server processes, before and after | agent |
|---|---|---|---|---|
| 10 | 71 | 67 | 10 and 8 | 29 |
| 20 | 52 | 51 | 6 and 5 | 23 |
| 300 | 34 | 32 | 6 and 2 | 4 |
| 2,000, without pauses | 18 | 13 | under 1 and up to 4 | 3 |

The agent's figures for small batches include warm-up, and a wake-up for each batch that a busy agent
shares with other work. They exclude receiving the stream.

In batches of 300, the total is 38 µs, or 0.45 cores. In batches of 10 to 20 it is about one core,
which misses the target. Catch-up takes about 16 µs in the applier and the agent together, which
would be 62,000 per second with a core for each. The loaded machine reached 28,000 to 38,000.

The applier waits for memory. In batches of 10, B-tree descents take 17%, index insertions 10%,
pruning 10%, starting the executor 9%, the heap update 6%, reading the array 5%, and system calls
12%. A batch has a fixed cost of about 350 µs. Large batches are cheap because a hold and its
release often fall in the same batch and become one update, which other workloads may not offer.
The batch interval remains the largest lever.

## Options

Each is the change of the applier's CPU against the ctid statement in the same run.

| option | batches of 10 | 300 | 2,000 | verdict |
|---|---|---|---|---|
| `UPDATE … FROM` joined on the key, unchecked | −9% | −12% | −13% | No check for a missing row, and no stable plan. |
| The same, with the count checked in a CTE | −6% | −4% | −4% | No stable plan. |
| `= ANY` on every key column, checked in a CTE | −3% | +4% | | No gain. |
| `MERGE`, with hash and merge joins off | −6% | −10% | −6% | The session also runs DDL and catalog queries, which need those joins. |
| `MERGE` with `= ANY` on every key column | −5% | −7% | −6% | Version 15 also considers a path that uses only the first column. |
| **`MERGE` with `= ANY` on the first key column** | +5, −6, −9% | −8, −17, −8% | −10, −10, −17% | Chosen. |
| `MERGE` that skips rows whose values are already stored, against plain `MERGE` | +5% | +5% | −9% | Gains only where changes cancel within a batch. |
| **Updates in key order**, against unsorted `MERGE` | not sorted | not sorted | −6, −18, −28% | Chosen from 1,000 rows. It adds 0.2 to 1.3 µs in the agent, which cancelled the gain at 300. |
| Fillfactor 90 after loading at 80 | −4% | −8% | −13% | Not built; see below. |

**Why `MERGE`.** The ctid form visits each row twice, and each rescan of a TID scan asks the kernel
for the size of the file. `MERGE` with a `NOT MATCHED` clause is an outer join, so a nested loop must
start from the array, and that clause raises the error for a missing row at no cost. Tables with
rules, with an array as the first key column, or with an index that starts with a later key column
keep the ctid form. `UpdatePlanTest` checks both plans on empty statistics.

**Pruning** runs on almost every update, because one fillfactor is both the density of a load and the
threshold for pruning. Separating them needs a catalog change around each bulk insertion, which
would invalidate every backend's plans. Its effect on readers, who would follow longer chains, was not
measured.

**Polls for blockers.** A batch that took 10 ms caused about five calls of `pg_blocking_pids`, even
on a replica without transactions. They now wait 100 ms in that case. The saving was not measured.

## Wrong guesses

- An earlier test found no gain from sorting or from pruning less. It used batches of at most 20.
- A cache of ctids in the agent looked promising, but only 60% of the updates revisit a row, and
  descents are 17% of the time. It was not built.

## Open

If a table was analyzed while empty, and another index starts with some of its key columns, both
forms can look rows up through that index and filter the rest. The next automatic analysis ends
that, about 10 s after the table starts to grow. Clients' cached plans have the same delay.

The origin of a bulk insertion holds only rolled-back rows until the applier commits. An autovacuum
in between records an empty table, with the same delay. On a plain server with such statistics,
`UPDATE … WHERE id IN (SELECT … LIMIT 2 FOR UPDATE SKIP LOCKED)` repeated its subquery and updated
every row. That is the likely cause of one test run that took 195 s. The applier now
analyzes such a table ([audit](audit.md#statistics-after-a-bulk-insertion)).
