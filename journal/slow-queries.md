# Finding slow queries

## Problem

In an evaluation, `CREATE EXTENSION pg_stat_statements`, `log_min_duration_statement` and `GRANT pg_monitor` all got `42501`.
Finding a slow query meant operating and querying 16 servers.

## Who counts

Only the chosen option was built.

| option | outcome |
|---|---|
| Preload the module, and sum the replicas' views | It has block and WAL counters. But it counts executions: speculation, hedging, replays and shared backends repeat a statement, the agent appends `RETURNING`, and its own statements run under the client's role. A dispatcher cannot compute the server's query id for a cached read, and no server sees a wait in the dispatcher. |
| **The dispatchers count, and the extension's functions ask them** | Chosen. A session matches the executions that its client requests with the completions that it sends, outside the classes that execute and commit. The links of `pg_stat_activity` carry the totals. The columns that only a server can measure are null. |

The extension's own script runs, so the view has the columns of the server's version, and a dump restores on plain PostgreSQL.
An event trigger then gives its C functions a body in SQL, on the origin and in each replay. A script of our own would need
`extension_control_path`, which an attached server and some builds lack.

Listing the extension in `postgres.extensions` turns counting on, as `shared_preload_libraries` does in PostgreSQL. That reuses the
survey of the replicas, and leaves `import` unchanged for other clusters.

The results of one round trip arrive together, so its statements share its time. Exact times would need a field in every reply.

## The log

A server that knew the threshold would log the agent's statements and the clients' passwords, and would miss the dispatcher's waits.
So the agent stores the default under another name, which only the dispatchers read. No constant is logged, because a password
can be in a `DO` block, a connection string or an `INSERT`.

## pg_monitor

On PostgreSQL 15, the predefined roles were superusers so that nobody could grant them. Four are now ordinary. Later versions
need `ADMIN OPTION`, which the owner gets at each start without `INHERIT` and `SET`. A direct `REVOKE` on one server removes it
until that replica's next start, and `verify` reports that.

A role from the log has a key, so its membership does not make it local. Only the first start of a server uses that rule.

| wrong guess | what showed it |
|---|---|
| `pg_database_owner` can hold the `ADMIN OPTION` | That passed the first tests. But `pg_dumpall` orders memberships by their grantors, and omits those between predefined roles. The test now restores its output. |
| A member sees nothing secret, because the agent binds its secret | The applier sent `ALTER ROLE ... PASSWORD 'SCRAM...'` as text, which `pg_stat_get_activity` shows. It is now a parameter. |
| The capture of roles needs no change | An independent test found that `GRANT app TO pg_monitor` succeeded without being logged, and stayed on one replica beside a temporary table. It now gets `0A000`. |

## Figures

10 cores of a machine with a load average near 100, PostgreSQL 15, 3 replicas, one dispatcher. `pgbench -S` at scale 1 with 32 connections, where
the dispatcher does most of the work. Runs of 4 s alternated; the statistics had a cluster of their own. The first run of each protocol was not warm.

| protocol | feature | transactions per second | dispatcher CPU, µs each |
|---|---|---|---|
| prepared | none | 46,221; 48,993; 49,039 | 48.6; 34.7; 33.8 |
| | statistics | 50,420; 40,897; 47,116 | 39.0; 44.3; 36.9 |
| | log at 1 s | 50,047; 46,421; 47,815 | 40.5; 35.7; 35.0 |
| | log at 0 | 20,169 | 145.8 |
| simple | none | 32,934; 48,974; 49,848 | 70.3; 36.1; 34.6 |
| | statistics | 33,587; 45,760; 46,831 | 67.8; 40.6; 38.2 |
| | log at 1 s | 42,328; 48,039; 46,733 | 44.3; 36.3; 36.6 |

With both off, the new code had 53 of a dispatcher's 7,279 profile samples. Over half read the threshold in each iteration of
the session's loop. It is now read once for a batch, which was not measured again.

| operation | ms |
|---|---|
| The top ten of 25 entries, in `psql` | 23, 15, 13 |
| The top ten of 4,928 entries | 160, 188, 158 |
| All their columns, with psycopg | 555, 504, 517 |
| Their reset | 47 |
| `CREATE EXTENSION` | 338 |
| `GRANT pg_monitor`; `ALTER DATABASE ... SET` | 111, 95; 113 |
| A result of a million rows, without and with both features | 152, 163, 171; 143, 167, 152 |
| A statement of 10 MB, without and with both features | 783, 675, 640; 948, 794, 913 |
