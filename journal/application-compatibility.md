# What real clients broke

The tests in `system-tests/.../applications` run unmodified clients. Where an output can be compared,
the same client also runs against one plain PostgreSQL. pgbench, HikariCP, Hibernate, Django,
psycopg 3, node-postgres and the differential test passed at the first run with sequences in place.
These did not.

## Object ids: `\d` could not find its table

psql reads a table's OID in one statement and uses it in the next. Replicas have different OIDs,
because rolled-back transactions and TOAST values use the same counter.

| option | result |
|---|---|
| Renumber catalog rows after each DDL | OIDs are also inside stored expressions and array values. Not built. |
| Translate OIDs in messages | Catalog queries return them as ordinary data. Not built. |
| Advance the counter to an agreed value before DDL | Built for types, where pools cache OIDs across sessions. It fails on a replica that is already past that value, so it cannot be the only measure. |
| Send every session that sees an OID to one replica | Every result has table OIDs. One replica would serve everything. |
| **Keep a session on its last replica once it names a catalog** | Chosen. Drivers look an unknown OID up right after they saw it, so no result has to be scanned. |

The cost is that such a session waits up to 1 s for a paused replica, instead of a few milliseconds.

## Flyway: the migration committed and its history row did not

By default Flyway holds `pg_try_advisory_xact_lock` and inserts the history row on one connection,
while a second connection commits the DDL. Every schema change aborted every older writer.

| option | result |
|---|---|
| Document `flyway.postgresql.transactional.lock=false` | It works, but the default would leave a migration applied and unrecorded. |
| List the harmless kinds of DDL | Not built. The list is easy to get wrong: `INHERITS` changes a table's conflict name without a lock that blocks writers. |
| **Compare the catalog before and after the trial** | Chosen. DDL takes the key of each table whose name, tree or index names changed. A writer whose tables have only built-in types and expressions then needs no schema check. |

Reading the same code showed a second fault. Flyway polls for the lock inside one transaction, and
`READ COMMITTED` is raised, so the waiter would read the history as of its first poll and run a
migration again. A refused lock request that opens a transaction now gives up its snapshot, and a
granted one runs again after a new barrier. That costs one more round trip for such a transaction.

## Generated names: a divergence that `verify` could not see

On PostgreSQL 18, 2 of 42 tests failed with `relation "orders_id_seq" does not exist` in the
trial. The first guess was a difference between versions. In fact PostgreSQL, also 15.18, avoids the
*uncommitted* relations of other transactions when it generates a name, and the origin's rollback was
probably still in flight. With an open `CREATE SEQUENCE o_pkey` on one replica, that replica alone named the
index of a committed table `o_pkey1`. Conflict keys are seeded with index names, so two replicas could
then both have committed the same primary key. Client DDL now holds a shared lock that the applier
takes exclusively, which aborts the open DDL first. It would have lost at certification anyway.

The origin can still generate `t_id_seq1` while another open transaction creates the same table and
then rolls back. The trial refuses that with `0A000`, and nothing changes.

## The differential test

17 seeds of 250 steps found no difference on PostgreSQL 15. To see that it can fail, the deletions
were removed from `StepBuilder.pairUpdates`: seed 1 then failed on a `SELECT`.

## Left as differences

`pg_restore --jobs` fails, because concurrent schema changes conflict and pg_restore does not retry.
`pg_dump --jobs` needs a shared snapshot. `pg_dump --clean` of a partitioned table with a primary key
failed too, but it does on a plain server as well.
