# Large transactions

## Problem

On 16 VMs at 30,000 transactions per second, an `UPDATE` of 500,000 rows stalled all tables for 4 to 8 s, because
every replica applied it in order. Each node also held the whole writeset in memory, which limited it to 512 MB,
and the certifier hashed its keys in one step. A prototype had shown that a second connection can apply such an
update beside the stream, with a worst lag of 11 ms instead of 6,260 ms and a `COMMIT` of 0.8 ms.

## Where the parts live

| option | verdict |
|---|---|
| Beside the log, in files of the certifiers | Not built. Truncation, backups, restores, rebuilds and a certifier's own recovery would each need a rule for them. |
| In the log, which replicas read again after a crash | Not built. A position would no longer say what a replica needs, so every image would carry a second one. |
| **In the log as ordinary versions, which each replica stores in a table** | Chosen. The parts are data, so nothing that copies or replays a replica changed. It costs one more write of the compressed rows. |

The early apply is then only an optimization. Whatever goes wrong with it, the replica starts again from the table.
Deleting gigabytes of parts in order would stall the applier, so it deletes only part 0, which marks a transaction as open.

The origin's agent logs the parts itself, and the dispatcher certifies only the commit record. So verdicts,
`transaction_status`, advisory locks and retries needed no change, and the dispatcher needs no memory.

## Certification

| option | verdict |
|---|---|
| Lock every table as a whole | Not built. Two loaders of one table, or a backfill beside other writers, would always abort, and both worked before. |
| The keys in the commit record | The old design. It is one long step, and evicts up to a quarter of the window. |
| A Bloom filter | Not built. With a million other keys during the apply, it needs about 34 bits per key to let one transaction through. |
| **Keys in commands of 4,096, locked in a table of their own; whole tables above a million rows** | Chosen. |

A coarse lock has two levels, because an update of five million customers must not stop the orders that reference them.
With the lock check removed, the simulation found a lost conflict with both of its seeds.

## Netting on disk

Trigger events arrive in no useful order, so the old and new images of a row must cancel across the whole transaction.
Hash partitions of the rows would do that, but would apply them in random order. Only 128-bit hashes are partitioned,
and the result is a bit set, so the rows keep their order. Returned rows are in order and need none of it.

The checks of the ordinary path were not repeated for large ones. They run on one sample event for each table and DDL
segment, and the resulting writeset is the first command.

## Measurements

One machine with 32 cores that others loaded to an average of 35 to 140, so only large factors count. Three replicas.

| beside six clients of another table | duration, s | their p99 and maximum, ms |
|---|---|---|
| Nothing | 3 | 31, 66 |
| Insert 5 million rows | 49 | 36, 228 |
| Update them | 66 | 23, 183 |
| `CREATE INDEX` | 7 | 33, 153 |
| Rewrite the table | 20 | 46, 271 |
| Delete them | 38 | 17, 312 |

None of their transactions failed. An insertion of 8.6 GB took 153 s with heaps of 256 MB, and the largest process
reached 355 MB. The history check with the models `bulk`, `migrations`, `bank` and `list-append` found no anomaly in
18,016 transactions, during 14 kills, pauses and wipes.

On 16 four-core VMs at 60,000 per second, whose replicas were already at 90% CPU, nothing stalled, but the update p99
rose from 100–250 ms in the first minute to seconds, and 1.2% of all transactions failed. The early apply takes a core, and
its transaction id probably stops the pruning of the busiest rows on all replicas at once. PostgreSQL has no way to exempt
an open transaction from that. Replicas therefore now start after the last part under load, and the wait for the slowest
ones is shorter. Several connections would shorten it further, but need the lanes' snapshot check and recovery.

## Bulk loads

The goal was three times the duration on one server. `COPY` is near it, and `pgbench -i` is not. Phases of a `COPY` of a million rows with a
primary key, at a load average of 37, against 2.5 s on one server:

| phase | s | changed afterwards |
|---|---|---|
| The `COPY` on the origin | 3.3 | |
| Reading its rows back | 1.4 | `COPY TO` instead of `record_send` in a function: 0.35 against 1.0 µs of server time per row |
| Keys | 1.1 | They follow the rows on an idle cluster, and so overlap the apply. |
| Apply | 4.0 | The backend waited for its next chunk for a fifth of that. Parts are now read ahead. |

After those changes, in alternating runs at a load average of 60 to 90, that `COPY` took 8.8, 7.9 and 8.9 s against 2.2, 2.9
and 3.1 s, and `pgbench -i -s 100` took 66 and 64 s against 16 s. At a load average of 137 the factors were 3.1 to 5.4.
Replicas insert with binary `COPY`: 1.7 µs per row against 2.8 µs from an array, in separate runs.
The load runs twice in sequence, so about 2.3 is the floor of this design. Committing in place on the origin would
remove one run, but only by leaving all other replicas behind for as long.

## Wrong guesses

- **Every part can repeat the header's schema check.** Only the header marks a schema change as confined, so a slow
  `CREATE TABLE` conflicted with any other. Running the SQL cases with both thresholds at their minimum found that.
- **Aborted transactions can be rolled back after their batch.** Later writesets of that batch need their locks.
- **Every replica reports before the first is ready.** An origin that commits in place is ready at once. One replica applied
  114 of 189 transactions late in a run with faults. With a wait of 100 ms for reports, and without faults, it was 8 of 157.
- **A table without a key is just slower.** Each megabyte of deletions scanned it. They now collect in a temporary table.
