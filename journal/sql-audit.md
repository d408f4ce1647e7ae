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
a locking clause therefore made the writers of its children conflict. `track_functions = pl` counts
the calls in a transaction, so only called functions matter now. SQL functions can be inlined and are
not counted.

## Left open

- `ON CONFLICT DO UPDATE ... WHERE` locks rows that it skips. Treating it as a hidden lock would make
  the common `IS DISTINCT FROM` upsert lock any large table whole.
- A falsely immutable function can still write during apply, where no trigger fires, and on 15 it can
  change roles during `ANALYZE`. Its text cannot prove the absence of such calls.
