# The CPU cost of an update on PostgreSQL

At 24,000 on-sale transactions per second the machine was full. A `hold` cost its backend 529 µs:
`BEGIN` 34, Bind 31, Execute with the capture trigger 257, extraction 137, `ROLLBACK` 70. Each of 16
replicas then paid about 43 µs to apply it. The target was half of each. Execution lost about
400 µs per update; apply did not move.

All figures are from a machine that ran other work (load average 20 to 70), on PostgreSQL 15 unless
stated. Variants ran at the same time as one-replica clusters at 3,000 transactions per second and
scale 50. Each number is a 10-second window of `/proc/PID/schedstat`, in µs per transaction of the
whole mix. Only a fifth of the mix are updates. Compare within a row.

| change | executing backends, before | after | agent, before | after |
|---|---|---|---|---|
| `RETURNING` capture and deferred `ROLLBACK` | 316, 338, 341 | 232, 245, 251 | 169, 183, 164 | 172, 184, 164 |
| deferred `ROLLBACK` alone | 237, 250, 232 | 226, 242, 225 | 188, 203, 160 | 190, 206, 161 |
| `BEGIN` without modes alone | 234, 255, 232 | 226, 242, 225 | 190, 210, 166 | 190, 206, 161 |

So `RETURNING` alone saves about 80 µs per transaction, or 400 µs per update.

## Capture through RETURNING

Simple DML gets `RETURNING record_send(t.*)`, and the agent removes the result from the replies. The
events table stays empty, and an interactive `COMMIT` needs no backend round trip.

Notices from the trigger were rejected without a new measurement. They need no rewriting, but
PostgreSQL flushes the socket for each one, and an earlier comparison (40 µs without capture, 69
with the table, 55 with notices, 44 with `RETURNING`) gave them half of the gain.

**The old image.** Before version 18, `RETURNING` has no old row. An `UPDATE` therefore qualifies
only if it assigns no column of a unique key or foreign key. The new image then has the old row's
identity and keys. The cost is that `SET v = v` is now applied instead of being netted out.

**What falls back to the triggers:** rules, policies, inheritance, partitions, generated columns,
text images, cascading deletes, `ON CONFLICT DO UPDATE`, `MERGE`, `WITH`, a role without `SELECT`, a
client encoding other than UTF-8, a row limit on the client's own `RETURNING`, and any statement that
can reach user code or has not been analyzed yet. Such a transaction pays for one more small
statement, which resumes the triggers. That cost was not measured.

**Suspending the trigger** was the hard part. A client that could hide one deletion could then insert
a duplicate key and stop every applier.

| signal in the trigger's `WHEN` clause | verdict |
|---|---|
| a custom parameter | any client can set it |
| a secret in a custom parameter | a plain read can show it |
| a marker in `current_query()` | copies the text for each row, so a bulk `INSERT` is quadratic |
| `transaction_deferrable` | cannot change back when a later statement needs the triggers |
| **a superuser's parameter without effect here** | chosen: `log_replication_commands` |

`RESET ALL` resets superusers' parameters too, so the reset value has to mean "capture". Suspension is
the session's value, because setting it in each transaction would cost a statement on the hot path.

**Savepoints** first needed no bookkeeping, because they resumed the triggers for the rest of the
transaction. That was [too slow for ORMs](interactive-transaction-cost.md).

**Two holes were found before the change was used.** A failed transaction whose finish was only a
`ROLLBACK` returned a writeset, because the failing extraction had been the check. And a schema
change between the write of a statement and its execution can give it effects that its analysis
lacks, which the triggers used to catch. A writer whose run overlaps a schema change now gets 40001.

A third was found by `pgbench --initialize`: the statement that resumes the triggers left its portal
open, and `COPY FREEZE` refuses to run beside another portal.

## Deferred ROLLBACK

When `COMMIT` needs nothing from the backend, which includes read-only transactions, the `ROLLBACK`
goes at the start of the next borrower's write, without a Sync of its own. A timer sends it after
1 ms if no borrower comes.

It was deleted later; bdae3d3d is the last commit with it. Its gain was 4% of the backend's CPU time, and a backend in the pool could
hold the locks of its previous borrower, for which the applier then aborted the next one. A backend now returns to the pool
only after the reply to its `ROLLBACK`.

## BEGIN without modes

`BEGIN ISOLATION LEVEL … READ WRITE` assigns two parameters, and version 15 then scans all parameters
at the end of the transaction. The backend's defaults are already right, so the modes are omitted.

## Apply: nothing was worth changing

A script sent on-sale batches to one backend per variant, in random order for each batch, on 2 million
seats. A first attempt that alternated slices of 60 batches had 30% noise and showed nothing. Costs
are relative to the current statements, which took 1,134, 1,131 and 1,321 µs for 20 writesets and
468, 400 and 451 µs for 4.

| variant | 20 writesets | 4 writesets |
|---|---|---|
| the current statements again | 1.00 | 1.00 |
| all tables and the position in one statement | 1.00 | 1.00 |
| join on the key, **no check for a missing row** | 0.89 | 0.87 |
| the same with `= ANY (ARRAY[key])`, to rule out a full index scan | 0.92 | 0.90 |
| the unchecked join with only the changed columns | 0.91 | 0.88 |
| the unchecked join in one statement | 0.88 | 0.87 |
| the join with a row count check in a CTE | 0.96 | 0.96 |
| the ctid lookup without its subquery level | 1.03 | 0.94 |
| rows sorted by key | 1.00 | 0.98 |
| statistics and activity tracking off | 0.98 | 0.98 |
| fillfactor 100 after loading at 80, to prune less often | 1.02 | 0.98 |
| no disabled capture trigger on the table | 1.00 | 0.98 |
| only the position | 0.12 | 0.22 |
| only the seats and the position | 0.77 | 0.75 |

The guesses that the second visit of a row, `record_recv` or the number of statements dominate were
wrong. The profile is flat: B-tree comparisons 8%, buffer lookups 6%, pruning about 10%,
`record_recv` 0.6%, and the kernel 13%. The join gains a tenth only by giving up the check, and with
the check it gains 4% and loses the stable plan. A cold batch costs about 250 µs plus 47 per
writeset, so larger batches are the remaining lever.

In the agent's profile 40% is the kernel, and no method of the write path reaches 1.5%.

On version 15 the auxiliary processes, mostly the WAL writer, took 14 µs per transaction, and on 18
they took 1 µs. The executing backends of 18 took 23 to 49 µs more, though its cluster was newer and
so less warm. Not tried: huge pages, which need a kernel setting, and a larger `max_wal_size`, which
16 replicas on one disk have no room for.
