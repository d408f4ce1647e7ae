# A client's function ran as the superuser

Found by a model that tested the guards. A role that could only create objects in one schema put its function into an
index, a statistics object or a domain. `verify`, `ADD COLUMN`, `UPDATE` or `INSERT` then ran it as `lazyrep_agent`.

The planner inlines and folds the index, statistics and check expressions of each table in a query, as the current
user, and the agent scanned tables as the superuser. PL/pgSQL also checks a composite domain that it receives.

## Where the agent plans a query on a client's table

| place | role now |
|---|---|
| `ChecksumSnapshot`, for `verify`, backups and rebuilds | The owner, through `scan_table` |
| `capture_truncate`, `record_all_rows`, `extract_bulk_copy` | The same |
| `check_object_references`, `check_dropped_references`, `scan_locked_rows` | The same |
| `extract_row_locks` | The same. Under forced row security the superuser, if `fetch_rows` proves that the table has no client code. |
| `fit_partition`, whose bounds can have domains | The owner, through `query_as_owner` |
| `begin_table_copy`, `begin_view_copy` | The owner, through `run_as_owner` |
| `RowStatements`, `KeyDeriver`, `IndexKeyVerifier` | The owner if the table `needsOwnerRights`, which now covers statistics |
| `BulkInserter`, `BulkDeleter`, `LaneFunction`, `TableProbes` | The superuser, and only for the other tables |
| `RowSizeVerifier`, replayed DDL | The owner or the client's role, as before |
| `ANALYZE`, `REINDEX`, `TRUNCATE`, `publish_index` | PostgreSQL itself changes to the owner. |
| The import: `pg_restore`, `TableFiles`, `ContentSummary`, `ImageQuery` | Still the superuser of the staging server. Like any restore, it trusts the source's schema. |

`scan_table` rolls its subtransaction back, because a function could otherwise leave a `search_path` for the superuser.
If the owner cannot read every row, it reads through a view that lasts for that subtransaction. Refusing functions in
such tables would have broken ordinary schemas with forced row security. `require_lossless_text` now receives only a
boolean.

A model that retested the fix found that an owner without `USAGE` on a schema in the body of an indexed function cannot
plan any query on its table. That failed `verify` and every base backup. `scan_without_indexes` is now the third attempt:
its subtransaction hides the indexes and statistics objects in the catalog, and still runs as the owner. A role with more
privileges would have lent them to the client's code. DDL on that table waits for the scan (reasoned). The test is
`AgentIsolationTest.scansATableWhoseOwnerCannotPlanItsExpressions`.

Reading the scripts showed one more way. PL/pgSQL resolves the types of variables once for each backend, so a client that
called `encode_fields` first, with its own domain `text` in the search path, had that domain's check run for the superuser.
`function-guards.sql` now revokes every function with such a variable from `PUBLIC`.

Two connections also worked beside the applier with an outdated catalog. An early apply now stops if a table that it
writes gains client code or is replaced, and its transaction gets `40001` or is applied at its commit. `ImageReader` locks a
table and checks its column types before the superuser reads a binary image.

## Cost and test

Reasoned, not measured: a scan copies its result twice more, and a commit with row locks starts two subtransactions for each
table. A table with client functions in statistics loses parallel apply and prefetching, and each key derivation runs one more
statement. A transaction that becomes
read-only after it has locked rows gets `0A000` if its scan needs the view.

`AgentIsolationTest` puts a function that reports its role and context into 14 kinds of definitions, and runs DML, locks,
`COPY`, DDL, `verify` and a backup in a seeded order. It also pauses an early apply during `CREATE STATISTICS`.
`CapturePrivilegeTest` changes a column's type before a key derivation. Each of these fails without the fix. The last
one changes the type directly, because a version with the real applier also passed without the fix. So no test covers the
applier's own call of `exclude_row_type_readers`.

## A collision of scan functions

A model that fixed the object ids saw `23505` on `pg_proc`. Concurrent large `CREATE TABLE AS` statements of a role without tables each
created its scan function, and one was committed. A function that is rolled back now has its backend's process id in its name.
`guards_first_tables_of_a_role_collide.py` had 12 errors in 48 statements before, and none after. With small tables it showed nothing.
