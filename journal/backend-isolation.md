# Routines on shared backends

## Problem

Sessions share backends, and every transaction is rolled back. Two kinds of fault followed.

- **State reached another session.** A repeated query was prepared once for all sessions. Its plan
  had folded a policy's function that was wrongly declared `IMMUTABLE`, so one tenant read another's
  row. PL/pgSQL kept a literal as the first caller's time zone had read it.
- **Effects were lost.** `NOTIFY` and `SET` fire no trigger. They were found by patterns in the text,
  which missed a parenthesized rule action, C code, a command appended to literal DML, and anything
  after a routine had raised `client_min_messages`.

## What a backend keeps

| state | handling |
|---|---|
| The agent's prepared form of a statement that may run user code | It is used only if the schema's plans are portable. |
| Plans of routines, with literals and folded constants | `DISCARD PLANS` before another owner runs user code. |
| The types of PL/pgSQL declarations, which no command resets | If a declaration names a type that exists in several schemas, a backend runs user code for one session only. |
| Constants that were folded into a domain's check, an index or a partition key | Likewise, if such an expression calls a routine whose first argument is no column, or inlines a SQL function that names an immutable one. |
| Variables of other languages and of unlisted C libraries, and the custom parameter of a `SET` clause | Likewise. |
| A custom parameter's placeholder | The server reports each assignment with a notice, which outlasts a rollback. |

Plans are portable if no routine is `IMMUTABLE`, has a literal such as `'now'`, runs dynamic SQL or
DDL, or changes a setting that affects parsing. Their owner is then the role with those settings, and
otherwise the session. Statements that are known to run no user code share their plans as before.

| option | verdict |
|---|---|
| A backend for each session | Limits a replica to 200 sessions. Not built. |
| `DISCARD ALL` at each change of session | Keeps the compiled declarations and the placeholders, so it is no more complete. Not built. |
| `DISCARD PLANS` at each change of session | It also discards the plans of capture and extraction. Used for schemas that need it. |
| **Three levels, chosen by the schema** | Chosen. |

32 pgbench clients ran a one-row `UPDATE` with a `BEFORE` trigger on three replicas of PostgreSQL 15.
An unused `IMMUTABLE` function switched the level. The machine was very busy (load average 70 on 32
cores), so only compare the rows. CPU time of all PostgreSQL processes for each transaction, in three
alternating rounds:

| level | ms |
|---|---|
| Portable plans | 5.6, 6.3, 5.1 |
| `DISCARD PLANS` at each change of session (two runs a round) | 7.1, 7.9, 8.1, 7.5, 7.0, 7.5 |

A backend for one session was not measured.

`DISCARD ALL` and `DISCARD PLANS` cannot reach the other backends that have a session's plans, which
matters behind a connection pooler. The owner therefore includes a session variable that they remove.
The result cache no longer has session variables in its key, or that one would have ended the sharing
of results.

## Effects of routines

| effect | handling |
|---|---|
| Static `NOTIFY` in PL/pgSQL or SQL | Replaced by `pg_notify` in the definition. That follows exception blocks, and a dump still restores on a plain server. |
| `NOTIFY` in a rule | Refused, by the rule's tree in `pg_rewrite` and the transaction's locks. |
| Dynamic SQL | Always traced. Literal DML is no longer exempt, at the cost that [the audit](audit.md#dynamic-sql) measured. |
| A suppressed trace | The call counts of `track_functions` tell which routines a statement ran. If one uses `client_min_messages` and one has dynamic SQL, it is refused. |
| A parameter that C code assigns | If a volatile C function was called, the extensions' rows of `pg_settings` are compared with the journal. |
| `RESET` of a startup parameter | Refused, by the call counts. A shared backend would use its own default for the rest of the transaction. |
| A changed temporary function or type | The versions of their catalog rows are compared, and not only their ids. |
| A rule's `SELECT` | The extended protocol drops its rows, so such a statement is sent as a Query message, after a Parse that proves it to be one command. |

Considered for `NOTIFY` and rejected:

- Delivering what the trace reports. PL/pgSQL parses a static statement once for each backend, and
  no message tells that an exception block has undone a dynamic one.
- Counting the pending notifications through the hash table that the server builds for 16 of them. It
  depends on an internal constant, and each savepoint has a list of its own.
- `PERFORM pg_notify(...)` as the replacement. It sets `FOUND`, which `NOTIFY` does not.
