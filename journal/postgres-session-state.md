# Session state on shared PostgreSQL backends

## Problem

Any transaction of a session can run on any backend of any replica, and the backend rolls it back.
The rollback also undoes `SET`, temporary tables and `WITH HOLD` cursors, which the client expects to
keep. What a rollback does not undo reaches the next client.

## Settings

Before a commit, PostgreSQL shows no difference between `SET` and `SET LOCAL`. Treating a local value
as a session value would carry one request's tenant into the next.

| option | verdict |
|---|---|
| Compare `pg_settings` before the rollback | Cannot tell the scope, and omits custom parameters such as `app.tenant`. |
| Commit locally, then read the values | Exact, but only for a transaction without writes. |
| `PREPARE TRANSACTION`, then `ROLLBACK PREPARED` | By the documentation, this keeps exactly the session values and drops the writes. Not built: it flushes the log twice in each transaction, refuses temporary tables, and still needs the custom names. |
| **A journal in a setting** | Chosen. `set_config` is replaced by a function that records name, value and scope in one JSON setting, and the agent records each top-level `SET` there. A setting follows savepoints and exception blocks by itself. |

A `SET` command inside a routine cannot be intercepted. The agent finds those names by lexing routine
bodies and their string literals, and compares only their values. If routines assign one name in both
scopes and it changed, the transaction gets 0A000. A `SET` whose parameter name is computed at run
time lasts only for its transaction.

Only a statement that can reach user code pays for any of this: one more query in the same round trip.

What survives a rollback in the backend:

| state | handling |
|---|---|
| A custom parameter stays defined, as `''` instead of NULL | The pool gives a backend only to sessions that have assigned all of its custom parameters. |
| SQL `PREPARE` | The session stores the text. The backend has the statement only during a transaction that names it. |
| `setseed` | Pins the session. |

The first version applied all new settings to a backend right after the rollback, to learn the
ParameterStatus values. That was wrong: `CREATE ROLE r; SET ROLE r` failed, because the role exists
only after apply. It now applies only the reported parameters.

## Temporary tables and held cursors

Without a writeset, the transaction commits locally and pins its session. With one, a rollback loses
the temporary effects and a commit would precede certification.

| option | verdict |
|---|---|
| Dump the temporary tables, roll back, restore them after the verdict | Needs replay of temporary DDL, also from routines, and the catalogs do not record `ON COMMIT`. |
| Undo the replicated rows, then commit | Needs the applier's rights on a client's connection. |
| **Stay open, and commit in place as the certified version** | Chosen. The apply batch is split around that version. |

The stream can deliver the writeset before the dispatcher delivers the verdict. The agent recognizes
it by its bytes and waits up to 1 s for the version, because equal bytes alone prove nothing: two
inserts into a table without a key are equal. If the transaction blocks an earlier writeset or the
wait ends, it is rolled back. Should it have committed after all, its session ends, and its
replicated writes are applied as usual.

The first design committed in place whenever the session had a temporary table. That would have made
all DDL impossible in such a session, because the trial of a schema change needs the transaction's
locks. It now does so only if the transaction changed temporary state.

## Object ids

Missed in the design, and found by the first `\d` in psql: its second query used an OID from another
replica. Equal OIDs everywhere are not possible on a stock server, because rolled-back DDL, temporary
objects and TOAST values all advance the counter. The dispatcher keeps such a session on one replica.
