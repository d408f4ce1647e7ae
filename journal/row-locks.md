# Row locks from the WAL

## Problem

A row lock must become a conflict key, and PostgreSQL has no list of the rows that a transaction has
locked. The first design guessed from regular expressions over statements and routine sources which
tables could have locks, scanned those for `xmax`, and locked a table above 16 MB whole. Two buyers
both committed when the lock was in an `INSTEAD OF` trigger, a policy, a set-returning function that
its caller abandoned, a default argument, or had a comment inside its clause. The scan could not tell
the four lock modes apart either, so `FOR UPDATE` admitted a new child row.

## Options

| option | result |
|---|---|
| More patterns | Not built: dynamic SQL has no bound. |
| Scan with `pgrowlocks` | Not built. It costs the table's size, and a row that is locked and then updated shows only `KEY SHARE` on its new version. |
| `pg_walinspect`: the `LOCK` records of the transaction | Chosen. It gives the row and the mode, at a cost in proportion to the WAL that is read. |
| Return the image of each locked row with the query | Kept for a query whose tree has one table, one locking clause, no subquery, no `OFFSET` and no `WITH TIES`. |

The rewrites of conditional upserts, the patterns for job queues, the lock trigger and the reported row
ids are gone.

## Details that decided the design

- **The flush.** `pg_walinspect` reads only flushed WAL, and before version 17 no SQL function flushes it
  inside a transaction. The extraction therefore returns an event, a second connection commits an empty
  logical message, and the next statement of the same pipeline polls the flush position.
- **Which WAL.** A query before the first such statement marks the start. Its reply comes too late for an
  autocommit statement, so the position is also kept in a parameter. The agent samples the position every
  100 ms and omits the stretches in which the backend was idle.
- **Retention.** A checkpoint removes the WAL before its own start, however recent. A temporary slot
  follows the oldest open transaction, up to 4 GB. `wal_keep_size` would have been a new requirement for
  attached servers.
- **Subtransactions.** Nothing shows the parent of a released subtransaction. For an exclusive lock,
  `FOR SHARE SKIP LOCKED` on the row tells whose it is. A shared lock of another transaction's released
  subtransaction counts as ours, which can only add a conflict.
- **Multixacts.** The flags of their record are those of the strongest member, so the mode comes from
  `pg_get_multixact_members`.
- **Plain inserts** read no WAL: without a locking clause or a `BEFORE` trigger, only `ON CONFLICT` locks
  a row, and the fetch counter of a unique index shows that.
- **Foreign keys across types.** `timestamp = timestamptz` depends on the session's time zone, so no cast
  of the child's value gives the parent's key. Such tables take the general path, where the check's own
  `KEY SHARE` lock names the parent row.
- **Weak table locks** now come from `pg_locks` alone. It cannot tell `LOCK ... IN ACCESS SHARE MODE` from
  a read, so on the general path a writer's reads conflict with a concurrent strong lock too.

## Measurements

PostgreSQL 15, 3 replicas, on 32 cores with a load average of 50 to 130 from other work, so only large
differences count. Milliseconds per transaction for one `pgbench` client, in three alternating runs:

| transaction | before | after |
|---|---|---|
| Simple `FOR UPDATE`, then `UPDATE` | 27.2, 12.0, 15.3 | 16.5, 11.9, 11.6 |
| The same with `OFFSET 0`, which reads the WAL | 24.7, 13.1, 16.1 | 20.7, 20.2, 18.8 |
| `UPDATE` with a `BEFORE` trigger | 11.8, 8.3, 9.8 | 16.8, 17.7, 18.4 |
| A job's claim, with a locking subquery | 9.2, 7.5, 10.4 | 15.0, 17.6, 16.9 |
| `COPY` of 300,000 rows with a foreign key (two runs) | 10,990, 13,324 | 13,430, 12,858 |

So the general path became about 7 ms slower on that machine. `extract_row_locks` took 4.5 ms, of which
0.8 ms was reading the WAL and 3.3 ms the wait for the flush and the query for the images. My guess
that the disk was the cause was wrong: `fdatasync` took 0.3 ms. It has not been measured on an idle machine.

The simple query keeps its shortcut because of the first two rows. In `best-available` it now needs no
extraction at all: 23 calls in a run of 6 s, against 2,160 before. The throughput with 16 connections was
170, 346, 319 and 305 per second before, and 158, 353, 224 and 402 after. `counter` runs none of the new
code, and had 331, 387 and 404 before, and 314, 353 and 236 after.

A commit after a pause of over 1 s between two locks took 21 and 33 ms. With 300,000 rows inserted by
another client during the pause, it took 29 and 96 ms.
