# Confining a schema change to its relations

Every schema change raised one schema version. All later transactions waited for its apply, every analysis, plan
and cached result was discarded, overlapping writers were aborted, and two changes always conflicted. Each
also scanned the catalog on the origin, in the trial and on every replica: `CREATE TABLE` took 99, 190 and 729 ms
at 100, 1,000 and 5,000 tables.

All figures below are from PostgreSQL 15 with two replicas on a shared 32-core machine, at load averages of 40 to
140. Only large factors between runs of the same minute mean anything.

## What a change has touched

| option | verdict |
|---|---|
| Compare the row versions of all relations, as before | Linear. It remains for global changes, where it also finds local maintenance. |
| The difference of the catalogs in the trial | Exact, but a plain `CREATE TABLE` could then never skip its trial. |
| **The locks of the transaction, if its tags and the counters of catalog writes show only relations** | Chosen. |

The counters include the backend's earlier transactions for up to a second, which made the result depend on
timing. DDL now forces a flush. `GRANT` takes no lock and reports no object, so it scans `pg_class` for its own rows.
[The first reload](catalog-reload.md) rejected locks because `REINDEX CONCURRENTLY` replaces an index without one.
The loader now reads the other side of a foreign key whenever the two disagree.

## Two concurrent changes

Replicas run the text of the second after the first, so it must mean the same there.

| option | verdict |
|---|---|
| Repeat the trial on the newest schema, and certify that nothing has changed since | The server proves it, but a long index build would repeat for each short change beside it. |
| Keys for the locked relations only | It misses a name that was not found, a row type, a `regclass` literal, and a new table that hides another. |
| **Also a shared key for each identifier and literal of the text, in each schema of the search path** | Chosen. A column that is named like a table costs a false conflict. |

A generated name with a number depends on names that the text lacks, so such a change conflicts with all others.

The applier used to abort every open DDL transaction of its replica, because a generated name avoids uncommitted
relations too. It now does so only after a name has got a number, and then runs the statement again.

## Mistakes

- A statement that is only parsed has no analysis, and waited for no change: lib/pq got `42P01` for a new table.
  It now waits for all.
- The search path is not the only place of an unqualified name: an index lives in its table's schema. A transaction that
  added and dropped a constraint `halls` there committed beside a new view `halls`, and every replica stopped with `42P07`.
  Names now also count in the schemas of the changed relations and of each statement's target, and `SET SCHEMA` conflicts
  with all changes. About 400 pairs of incompatible statements had not found this, because each side was one statement.
- A volatile function in `oid = ANY (...)` ran once for each row of `pg_class`, and made a change slower than before.
- `enable_seqscan = off` with generic plans turned three joins into scans of a whole index. One took 880 ms at 5,000 tables.
- I expected concurrent schema changes to be all that `pg_restore --jobs` needs. Its data phase failed in three
  other ways: `TRUNCATE` of sibling partitions conflicted, any truncation aborted statements with unknown tables
  such as `setval`, and a concurrent index made a truncation look like DDL without an event trigger.

## Time

Milliseconds for the statement and a following catalog query, which waits for the apply. Each cell is the range
of three alternating medians of three. The new table references one that 5,000 others reference, for which
PostgreSQL itself reads all triggers.

| statement | 100 tables | 5,200 tables |
|---|---|---|
| `CREATE TABLE` with a foreign key | 111 to 174 | 195 to 228 |
| `ALTER TABLE ... ADD` | 89 to 126 | 103 to 146 |
| `CREATE INDEX` | 104 to 157 | 117 to 150 |
| `CREATE VIEW` | 84 to 152 | 97 to 144 |
| `GRANT` | 77 to 99 | 92 to 111 |
| `DROP TABLE` | 164 to 188 | 231 to 285 |
| `CREATE FUNCTION`, which is global | 106 to 169 | 247 to 335 |

A new type, routine or schema reloads only locked relations, but still hashes all names three times. Before that
step, it took about 3 s at 5,200 tables, at twice the load. Other global changes still compare all relations.

A series of `CREATE TABLE` against one server, in the same minute:

| step | cluster, ms | one server, ms |
|---|---|---|
| Reload by locks | 113 | 10 |
| No trial, overlap with the previous apply, generic plans, no journaling of the applier's settings | 41 to 48 | 4.5 to 6.1 |

Those four were not measured apart. The goal was three times one server, and it is missed. The statement still runs
twice, each time with two triggers to create, and the origin runs about 100 small queries to check and describe it.
