# Replicating DDL on stock PostgreSQL

Figures are wall time on PostgreSQL 15, on a busy machine.

## Where the text comes from

The first plan had the agent run hooks before and after each DDL statement. That misses DDL in `DO`
blocks and functions, which migrations use all the time. Event triggers see it, but SQL has no deparser
for `pg_ddl_command`. `GET DIAGNOSTICS … PG_CONTEXT` quotes the running statement of PL/pgSQL, dynamic
SQL included, so the trigger records that. A function in `LANGUAGE sql` shows only a statement number
and is refused. With the triggers doing the work, savepoints and exception blocks need no code: their
events roll back with them.

## A trial instead of a list of refusals

A committed statement that fails on replay stops every replica. The ways to get there have no end:
`LIKE` a temporary table, a default that reads a session variable, `DEFAULT 'now'`. So the origin
applies each schema change once more through the real applier, rolls it back, and compares a hash of
names, owners and new expressions before it submits. The origin runs DDL three times for this. A small
`CREATE TABLE` took 27 to 39 ms with its trial, and 32 to 36 ms to apply, most of which is presumably
the reload of the catalog. The trial cannot see `'today'`, which has its own check.

## Rows that DDL computes

| case | rejected | chosen |
|---|---|---|
| `ADD COLUMN … DEFAULT now()` | copy the table | replace `attmissingval` after the replay |
| volatile default, `USING` expression | replay, then overwrite: the replay's own random values can break a constraint, and side effects repeat | empty the table, replay, insert the origin's rows |
| `ALTER TYPE` by a plain cast | copy, which caps `int` to `bigint` at 512 MB | replay |
| `CREATE TABLE AS` | replay `WITH NO DATA`: it can name temporary tables and variables | a generated `CREATE TABLE` and the rows |
| materialized view | replay the query, which may call `now()` | make it a table in `pg_class` while its rows are inserted |

## Roles

Role commands fire no event trigger, and their text holds passwords. The capture compares the role
catalogs with a copy that the applier keeps, and generates statements with verifiers. The per-backend
tuple counters say cheaply whether a comparison is needed. Before version 16, `CREATEROLE` can grant
itself `pg_execute_server_program` and use it in the same transaction, before any check at commit.
Marking the predefined roles as superusers closes that.

## Surprises

- A schema named `lazyrep` captures every unqualified `CREATE TABLE` of the user `lazyrep`, through
  `"$user"`. Hence `lazyrep_internal`.
- Keeping OIDs out of the log was not enough. `psql`'s `\d` showed no policies, because it read an OID
  on one replica and used it on another. Sessions that read catalogs now stay on a replica. Drivers
  also cache type OIDs across connections, so a writeset that creates types first advances every
  replica's counter to the origin's plus 50,000 (1.5 µs each with `pg_nextoid`). That is best effort:
  a counter cannot go back, and a concurrent transaction can take an OID in between.
- 200 `CREATE TABLE` in one transaction took 6.5 s on the origin, because every check walked all locks
  of the transaction. Looking only at the relations that the command reports, and recording names only
  once there are rows, gave 3.1 s (one run each). It is still quadratic, with a smaller constant.
- A temporary view on another replica makes `DROP TABLE` fail there. That replica restarts its engine,
  which removes the view, and was back in 5.6 s.
