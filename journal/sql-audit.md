# Auditing SQL's corners

The method was a differential script: each statement runs on one plain PostgreSQL 15 and on a cluster,
with two sessions forced onto different replicas, and about 45 two-transaction races beside it. Row
values, key equality, foreign keys and policies had no fault. The faults were all in what bypasses
the row triggers.

| fault | cause | chosen | rejected |
|---|---|---|---|
| `ANALYZE` committed a row on one replica | On 15, a function in an index expression can `RESET transaction_read_only` | Maintenance runs at `READ COMMITTED`, as autovacuum does, and the triggers require `REPEATABLE READ`, which no function can enter | A flag in a custom setting: the function can set it too |
| a falsely immutable index expression or domain check stopped every applier | replicas evaluate it again | Retry without checks, then with the table's user-function indexes invalid | Refusing by the function's text: honest wrappers of stable functions are common |
| an honest function failed on replicas | it named another function without a schema, and the applier's `search_path` is `pg_catalog` | Retry a name error with the table's schema and `public` | That path from the start: any overload of `unnest` would capture the applier's SQL |
| a generated column differed from `RETURNING` | a cast that depends on the time zone, declared immutable | Store the origin's value if a user function computes it | |
| a session ended after dropping its last temporary table in a writing transaction | the dispatcher kept the pin from before the local commit | Take it from the commit's reply | |
| `VACUUM` got `25001` once any routine contained `SET` | a probe of the settings preceded it in the pipeline | No probe for maintenance | |
| `FOR UPDATE` assembled by dynamic SQL held no lock on a referenced table | the search for locking SQL needed both words | Match `FOR` before a quote or `%`, and quoted clauses in arguments | Every `EXECUTE`: shared parent rows would conflict |

## Maintenance

A logged step would reach replicas that are down, but `VACUUM` cannot run in the applier's transaction,
and a schema version would abort writers. These commands change no row, so the dispatcher repeats them
on the serving replicas and waits.

## Deadlocks

Lock waiters poll through the log, so the certifier already sees every edge of the wait-for graph. A
failed try-lock looks like a wait for a moment, so a cycle must last 0.5 to 1.5 s. The graph lacks
PostgreSQL's row locks. A backend that waits for an advisory lock therefore checks `pg_blocking_pids`.

## Job queues

Stock PostgreSQL does not report the rows that a subquery locks. Adding a recording function to its
`WHERE` would cover more statements, but it would write one event for every candidate of an unindexed
`ORDER BY ... LIMIT 1`. The usual statements write each row that they lock, so recognizing their form
suffices, and spares the scan on small tables too.

## Identity columns

The first design replaced a value only if it equaled the native `currval`. A nested insert moves that
on. Treating every value since the statement's start as a default was wrong too: a `WITH` query that
copies the new id into a second row would get another id. The trigger now remembers only the native
values that no row has shown, by call depth.

## Locking functions that were not called

A foreign-key check and `FOR UPDATE` leave the same `xmax`. Any function that named a parent table with
a locking clause therefore made the writers of its children conflict. `track_functions` counts
the calls in a transaction, so only called functions matter now. With `pl`, every SQL function counted
as called. A volatile one that locks rows is never inlined, so `all` counts those too.

## Side effects of falsely immutable functions

Replicas evaluate index and constraint expressions again, where no trigger fires. A write there was
repeated on each replica, and the derivation of conflict keys committed it on the origin alone. A
`nextval` there would have waited forever for an agent that does not answer the applier.

| option | result |
|---|---|
| Apply with `transaction_read_only` set after the executor has started | On 15 a function can reset it. Not built. |
| Compare the command id before and after each applied statement, and roll back | Sees every write, but only after the commit, when the one remedy is an invalid index. It misses repeated DDL and autovacuum. Not built. |
| Refuse every volatile callee | Refuses honest helpers, because volatile is the default. Not built. |
| Read the code at each DDL statement, and refuse what can reach a write | Chosen. |

The first audit guessed that text cannot prove the absence of such calls. It can, if dynamic SQL counts
as a write: PostgreSQL runs commands only in volatile functions, and static code reaches one only by a
name (function, aggregate, view, table with a policy) or through an operator or cast, of which all
count as reached. The price is a false refusal for `EXECUTE` in such a function, or for a column that
has the name of a writing function.

A function without side effects can still make a unique index fail on replicas. The invalid index then
accepted duplicates, so writes are now refused until `REINDEX`.

## Locks that no row image shows

| lock | chosen | rejected |
|---|---|---|
| a row that a `BEFORE` trigger skips | A lock trigger, only on tables with such a trigger | The `xmax` scan: every table with an `updated_at` trigger would be locked whole above 16 MB |
| a row that an upsert skips | Append `OR record_skipped_row(...)` to the condition. Where the text is not ours, the scan | A `BEFORE INSERT` trigger on all tables: it costs every insert, and disables the batching of `COPY` |
| the three weakest table locks | A reference to the table without keys, if the transaction writes | Certifying readers too: their one snapshot needs no lock |

The scan still falls back to the whole table above 16 MB. `pg_walinspect` could list the locked rows of
any statement, but it is an optional extension and reads only flushed WAL. It was not built.

## currval

It was stored under the sequence's name, so a rename lost it, and a new sequence of that name showed the
old value. The counter's name changes at each `setval`, and OIDs differ between replicas. A sequence
now has a key that its creating replica derives and the log carries.

## Sessions that have read a catalog

Every statement of such a session waited 1 s for its stalled replica, and many drivers read a catalog
once after connecting. Now only a statement that uses object ids waits that long, and the others move
after 50 ms. Moving one statement and then returning was rejected: drivers look up the table ids of a
result right after it.

## Limits, tried on a running cluster

PostgreSQL 15 with two replicas, at a load average above 100 on 20 cores, so the times are upper bounds.

| input | result |
|---|---|
| An insert of 500 MB | Committed in 37 s. The next read waited 20 s for its apply. |
| An insert of 540 MB; of 1,500 MB | `54000` after 17 s; after 45 s. |
| An insert of 250 MB beside 20 reads and writes per second | The other clients ended with `57P03`: a writer for lack of a fresh replica, and readers because the only certifier did not answer for 5 s. See `bulk-copy.md` for the latter. |
| A statement of 65 MB | libpq saw a reset and no error, because the dispatcher closed the socket with unread input. The simulated client could not show that. It now discards the input first. Ending only the output at once satisfied pgjdbc, but not libpq. |

## Time in the number of tables

With 750 tables, the query for the catalog's relations was the largest part of a `CREATE TABLE`. It
tested each column's type in PL/pgSQL. Testing each distinct type once took it from 81–115 ms to 17–23 ms
(four alternating runs on the same busy machine), and the origin runs it twice. The applier also scanned
`pg_class` twice for each statement to find new tables, and now reads the range of OIDs that the
statement used; that gain was not measured alone. The reload is still linear in the number of tables,
and a transaction's DDL still walks its locks for each statement. See `catalog-reload.md` for the sequel.

A profile of `DROP TABLE IF EXISTS`, `CREATE TABLE` and `INSERT` at 450 tables (PostgreSQL 18, 20 rounds,
load average 145) put 434 ms of server time in each round on the origin. About 165 ms were the two catalog
reloads, 57 ms the hashes of names and expressions, and 95 ms the three runs of the statement. A statement
that replicas skip no longer computes those hashes or the final checks; that gain was not measured.
