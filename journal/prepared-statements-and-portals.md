# Prepared statements, portals and login defaults

## Problem

The dispatcher kept only the text of a prepared statement, and whichever backend ran a Bind parsed it
again. After `ALTER ... TYPE bigint`, pgjdbc read 250 as 0, because it decodes with the description
that it got first. A binary parameter of 500 was stored as 2.47e-321. Literals followed the current
time zone. One server fixes all three at Parse.

## What Parse fixes

The engine describes a statement at Parse, and returns the parameter types, a hash of the result and
the values of ten settings. They travel in the body of ParseComplete, so the result cache, statement
groups and retries carry them without knowing. From then on they are part of the `Statement`, and so
of every cache key.

The options for the check were reasoned about, and not measured:

| option | verdict |
|---|---|
| The dispatcher compares schema versions | A replica can be ahead of the barrier, and a transaction sees its own DDL. |
| Describe behind the Execute, and fail afterwards | The statement has then drawn sequence values or taken locks, and a `RELEASE` in the same pipeline has run. Used only for grouped plain reads. |
| A SQL function that compares types | `pg_prepared_statements.result_types` needs PostgreSQL 16. |
| **Describe once for each statement of a backend, and pause the run** | Chosen. The server then enforces the types itself, so a repeated statement costs one map lookup. A statement that a backend cannot keep costs one local round trip for each Bind, unless it has no result. |

Literals are read by a Parse inside a savepoint with the old settings. A parsed statement survives the
rollback. The first design compared the session's own `SET` values instead of asking the server. A
statement from a transaction with `SET LOCAL` would then have stayed on this slow path forever.

A user-defined type can have another id on another replica. Ids alone give false errors there. Names
alone miss the usual enum migration, which replaces a type by one of the same name, and fail after a
rename. A type therefore matches by id or name, unless it is newer than the Parse.

## Portals

`ExtendedProtocolDifferentialTest` sends generated message sequences to a cluster and a plain server.
Beyond the three reported faults, it found that a skipped Bind kept its portal's name, that a
`SAVEPOINT` in a named portal destroyed the unnamed one, and that the embedded engine refused
`DEALLOCATE` and repeated the row count of `RETURNING`.

These differences remain, and the test avoids them:

- In a failed transaction, a missing portal can give `25P02` instead of `34000`, and Describe gives
  `25P02` also for a statement without a result.
- A Parse with an invalid text and a duplicate name reports the name.
- PostgreSQL 18 continues an implicit transaction across a Query that follows an Execute without a
  Sync. The cluster ends it, as 15 does.

The plain PostgreSQL 15 server closed the connection on some sequences that execute the unnamed portal
in a failed transaction.

## Login defaults

Assigning the defaults of `ALTER ROLE` like `SET` values was rejected: `RESET` in a routine would then
lose them in every session, and a stored value that is invalid would prevent the login, where the
server only warns. Instead a session records its defaults, and the pool is keyed by them. A backend for
an older session gets the differences as startup parameters, which take precedence.

## Retries

A retry repeated the `FETCH` of a held cursor. Never retrying a pinned session would expose `40001` to
every user of a temporary table, whose rows a rollback does restore. The replica therefore reports
whether the session has a held cursor, a temporary sequence or a seed.
