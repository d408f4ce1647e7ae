# Bulk loads

`COPY` of 1,000,000 rows of 90 bytes spent 12 to 14 s in the row trigger. All figures are from
PostgreSQL 15 with three replicas on 16 shared cores.

| option | verdict |
|---|---|
| A cheaper trigger | Not built. It is already one test and one `INSERT`, and PL/pgSQL cannot batch across calls. |
| A statement trigger with a transition table | Not built. PostgreSQL fills that table for every `INSERT`, whatever the trigger's `WHEN` says. |
| Suspend the trigger, then find the new rows by `xmin` and `cmin` | Not built. It scans a table of any size, and a combo command id hides `cmin`. |
| Suspend the trigger if the table has no pages, then record every visible row | Chosen. It is exact, and covers restores, `TRUNCATE` with `COPY`, and first loads. |

A `COPY` into a table with pages keeps the trigger. So does one that can run client code, which could
write other tables while the triggers are suspended. My first version read the table's triggers at the
transaction's snapshot and relied on certification for a newer one. That loses data: a new `BEFORE`
trigger that redirects every row leaves an empty writeset, which is never certified. The scan is now used
only if no schema change has followed the snapshot.

Old and new code ran at the same time, three times, at load averages of 21 to 29; seconds:

| step | old | new |
|---|---|---|
| `COPY` | 12.8, 12.4, 11.6 | 7.6, 6.1, 4.7 |
| `COMMIT` | 7.4, 5.2, 4.7 | 7.0, 4.6, 4.4 |
| the next read, which waits for the apply | 6.2, 4.9, 4.4 | 6.1, 4.8, 5.4 |

In another run the `COPY` itself took 2.7 s, storing the images in the events table 2.1 s, and reading
them back at `COMMIT` 2.1 s. Streaming them to the agent would save most of the last two, but a
savepoint would then have to remove them there. The apply repeats the load once more, because the origin
rolls back. In one run of `scripts/measure-workloads` at load averages of 40 to 57, the `COPY` and a read
took 14.2 s against 2.9 s on a plain server, and `pgbench -i -s 20` took 54 s against 3.5 s. The latter
shows no gain over the earlier 47 s, and was not profiled.

## The certifier's silence after a large writeset

While 250 MB were committed at load average 138, readers once got `57P03` because the only certifier did
not answer for 5 s. The product had a cause. A certifier stopped applying log entries while more than 64 MB
awaited its writeset log, and a barrier waits for every committed entry. One large writeset thus held all
barriers until it was written and synced. That took about 0.45 s on a quiet disk, and has no bound on a
busy one. The 5 s did not recur at load average 15, where the slowest read took 1.0 s, so this cause is
shown by a simulation with a stalled disk and not by that incident.

A certifier now applies 16 MB of further entries above the limit, unless its disk has failed. A higher
limit would have let a second large writeset into memory. Decoding, hashing and recording the keys still
occupy its event loop, for about 0.6 s in that run. A transaction that needs a later commit still waits
for the replicas' apply, and got `57P03` in that run.

## Tables that have rows

[Large transactions](large-transactions.md) removed the events table from this path, and with it the stall. The scan now
also serves a table with pages. It selects by `xmin` and `cmin`, searches backward from the old end until it has as many
rows as the statistics counted, and is not used once the transaction has updated or deleted a row of the table, which
rules out combo command ids. In the worst case it reads the whole table, so the size of the previous `COPY` decides.
A million rows took 10.8 s with the trigger and 6.1 s without it, against 3.5 s on one server, on a shared machine.
