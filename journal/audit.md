# Auditing scopes, cached results and dynamic SQL

A model that wrote none of this code read it, and turned each suspicion into a test. The findings are
model-labelled. "Reproduced" means that the test failed before the fix; the others come from reading.

| fault | evidence | fix |
|---|---|---|
| A cached result carries the object ids of the replica that computed it, but the driver looked them up on the session's last replica. | Reproduced: pgjdbc's `getTableName` returned an empty string. | The entry names its replica, which becomes the session's last one. It is a miss if that replica has been out of service since, because a rebuild changes the ids. |
| Embedded: a subquery with `LIMIT 1 FOR UPDATE SKIP LOCKED` selected two rows. H2 repeats a locking subquery for each outer row, and another transaction took a lock in between. | Reproduced. | A statement keeps its first answer about each row's lock. |
| A column named `where` (`ORDER BY t.where AND a = 1`) passed for the clause, so a read of all rows waited for one scope. | Reading. | The word is no clause after `.` or `AS`. |
| An `UPDATE` of an inheritance parent waited for one scope, although a child's foreign key to that parent reads others. | Reading. | The foreign keys of the whole tree count. |
| `NOTIFY`, `LISTEN` and `SET` were lost if `EXECUTE` got them as a value, and so were `RESET ALL` in any routine and `SET` in a temporary one. `PREPARE` stayed in the pooled backend. | The first were known. | [Below](#dynamic-sql). |
| After `format --accept-data-loss`, versions are reused, and a running dispatcher ignores barriers below its own version. | Reading. | At first the procedure stopped the dispatchers. Now [they detect it](accepted-data-loss.md). |

## Read without a finding

| subject | why it holds |
|---|---|
| Views, rules, policies with subqueries, partitions, children | They get no scope, or their writes change the whole table. |
| An update that is captured with `RETURNING`, and so has no old image | That path excludes the columns of unique and foreign keys, which are the scope columns. |
| Collations, encodings, casts, parameter types | Only ASCII text under a deterministic collation, bare values, and parameters of the column's type family or with one use give a scope. |
| Roles and settings | They are part of the cache key, and `GRANT` is a schema change. |
| Lock-only commits | They change no scope. A writer with an older snapshot loses certification and retries. |
| A schema change during a read | The result is stored only if its replica had the analyzed schema. |
| A new leader, or lost scope changes | The dispatcher uses table versions for the unknown range. |
| `MERGE` in the applier | Array keys, rules and client code take the other statement. A missing row raises an error. |
| Row queues and groups | Permits only order transactions, and a group's results are held until it commits. |
| Embedded locks in a subquery or a join with `LIMIT` | They are a superset of PostgreSQL's and all reach certification, so being unseen only adds aborts. |
| `StaleReadCheckTest`, whose fault now starts after the load | It is as strict: the assertion and the holds are unchanged, the fault exists only in dispatchers, and a fault that fails to start fails the test. |

On a cluster, 27 reads were repeated through one dispatcher and compared with an explicit transaction
after each of 15 kinds of write through the other. All 405 results were equal.

Not audited again: JRaft, and the PostgreSQL protocol outside these paths.

## Dynamic SQL

These commands call no function and fire no trigger, and custom settings are in no catalog.

| option | result |
|---|---|
| Search the arguments of each statement | Misses text from tables, and refuses data that looks like a command. Not built. |
| End with `PREPARE TRANSACTION`, which fails after a `NOTIFY` | Needs `max_prepared_transactions`, and finds no `SET`. Not built. |
| `trace_notify` | Finds no `SET`. Not built. |
| Wrap each `EXECUTE` in the routine's source | A dump would no longer restore on plain PostgreSQL. Not built. |
| `log_parser_stats`, whose messages have the nested statement as their context | Chosen. |

Only statements that can reach client code are traced, and only if some routine has an `EXECUTE` that
does not begin with a literal query or DML command, or the session is pinned. The message precedes the
execution. A refusal was preferred to carrying the effect over: an exception block can undo the command
without any message. One case of `ReturningCaptureTest` ran `RESET ALL` in a `DO` block, which is now
refused, so that case lost the command.

A loop of 20,000 trivial `EXECUTE`s took 467 to 521 ms with the trace and 105 to 108 ms without
(PostgreSQL 15, three alternating runs on a busy machine), which is why literal DML is exempt.

Three gaps remain: a routine that raises `client_min_messages`, a query that names that setting (it is
not traced, so that it reads the client's value), and a value that appends a second command to a
literal DML command. The server sends the whole string twice for each of its statements, so one
`EXECUTE` of a long script costs its length times its statement count.

## Statistics after a bulk insertion

The origin's rollback reports dead rows, which start a vacuum before the applier has committed. The
`ANALYZE` in the queue test hid a fault that a plain server does not have, and is removed. After 1,000
inserted rows the applier analyzes a table whose statistics show no rows, in its own transaction.
`SKIP_LOCKED` was rejected, because the vacuum that is running is the one to cancel. Taking only the
lock was rejected, because a long load would then keep autovacuum from ever analyzing the table. Tables
whose analysis could run client code keep the delay.
