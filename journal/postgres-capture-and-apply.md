# Capturing and applying rows on stock PostgreSQL

All figures are from PostgreSQL 15 on a 32-core machine that was running other builds (load average
20 to 97). They are backend CPU from `/proc/PID/schedstat` unless stated.

## Images: binary where possible, text otherwise

`record_send` is independent of the output settings and can be parsed in Java, so conflict keys need
no second round trip. It embeds type OIDs, which differ between replicas. That looked like a reason
to rewrite every image per replica. It is not: since version 14, `record_recv` and `array_recv`
compare OIDs only if both are built in. The capture overwrites the others with one constant, and the
bytes go to the applier unchanged.

Binary fails for `reg*` types (the value is an OID), for types without a send function, and for
domains, whose checks would run in the Bind of a superuser. A table with such a column uses record
literals under fixed settings. Enums stay binary, because they are sent as labels.

Rejected: a generated trigger function per table that computes keys. It would evaluate clients'
index expressions as the definer, and would have to be regenerated inside every DDL transaction.

## Conflict keys

Integers, text with a deterministic collation, `bpchar`, `numeric`, enums and the types with
bytewise equality are hashed in Java. Everything else (expressions, predicates, `citext`, `jsonb`,
floats, ICU collations) goes to PostgreSQL after the rollback, on another connection. Index
expressions are immutable, so they do not need the client's transaction. That query returns a record
in the image format, so one Java routine hashes both, and a binary child agrees with a text parent.

The type's own hash function cannot be used for enums or anything that contains one: `hashenum`
hashes the OID. The same fact makes hash partitioning on an enum route a row differently on each
replica, so it is refused.

The key form follows the index's equality operator, not the column type, because a `text` column can
have `bpchar_ops`.

## The update statement

One statement for 50 rows of a 200,000-row table with a three-column key; 15 interleaved slices of 60
statements; µs per statement.

| form | median | best | worst |
|---|---|---|---|
| `UPDATE … FROM unnest` joined on the key | 925 | 690 | 1,212 |
| the same in a CTE that checks the row count | 938 | 674 | 1,106 |
| `INSERT … ON CONFLICT DO UPDATE` | 952 | 685 | 1,344 |
| **key lookup in a subquery, then by ctid** | 1,034 | 699 | 1,330 |
| only reading the array | 101 | 66 | 150 |

The differences are within the noise, at most about 10%. The heap update is the cost. The ctid form
was chosen for its plan, and most tables now use `MERGE` (see `postgres-replay-cost.md`). A join lets the planner scan the whole index as the outer side when the
table has at most one row in its statistics, and a table whose rows were all rolled back has exactly
such statistics. With sequential scans off, the ctid form has one possible join order. `COALESCE` on
the lookup raises an error for a missing row, so the commit shares the round trip. `ON CONFLICT` has
no plan either, but it would insert a missing row silently, and deletions would still need a lookup.

Whole batches, with writesets like those of the on-sale (2.5 seats each; 40% also write two other
tables); µs per writeset:

| writesets per batch | 1 | 10 | 20 | 100 |
|---|---|---|---|---|
| runs | 180, 138 | 45, 64 | 56, 43, 43, 43 | 37, 43 |

So 12,000 writesets per second in batches of 20 took 0.52 core on the busy machine, without the agent.
That misses the target of half a core with the agent. A batch has a fixed cost of about 100 µs. An
applier that starts the next batch at once therefore stays busy at any high rate: in a cluster with
at most 3,000 updates per second it used a third of a core. The lever is a minimum interval between
batches, which costs read latency. With fillfactor 80, 71,284 of 71,284 seat updates were HOT.

No way was found to hide the fillfactor from `pg_dump`. The triggers are hidden as system triggers,
which also stops their owner from disabling them, and the agent's schemas as members of `plpgsql`.

## Clients' code on the applier

`SET ROLE` is no protection, because the code can `RESET ROLE`. Tables whose constraints, indexes or
types can reach a client's function are applied through a `SECURITY DEFINER` function of their owner,
in a schema that nobody can name. Other tables keep the prepared statement. A `CHECK` that lies about
being immutable is retried with the table's checks off. An index expression that lies can still stop
the appliers.

## Locked rows

A simple locking `SELECT` gets an extra column with the ctid. Three ways to avoid stripping a column
from the result failed on paper: a function in `WHERE` reports every candidate of a sort, one in the
select list also reports the rows that `SKIP LOCKED` skips, and a second execution can return other
rows.

Locks in functions, views and subqueries show only as `RowShareLock` in `pg_locks`. Foreign-key checks
take the same lock, so a table with foreign keys counts as locked only if some SQL with a locking
clause can reach it. Its rows are then found by `xmax`, including subtransactions and multixacts, up
to 16 MB. Above that the table is locked whole, which starves under load. Not tried: reading the
transaction's lock records with `pg_walinspect`, which would be exact but needs a WAL flush.

## Large writesets

`pgbench -i -s 20` (2 million rows in one transaction) took 34 s to load on two replicas. A reader of
another table, polling every 20 ms, had no error; its four worst reads took 0.5 to 1.0 s and the rest
under 0.1 s. Netting, keys and decoding leave the event loop above 1 MB, and apply goes in 1 MB parts.
