# Which schema changes are applied early

A schema change became a [large transaction](large-transactions.md) if 200 ms had passed since its first DDL. So the number of versions depended on
the machine's load and on the client's pauses, and `RestoreTest` failed intermittently.

| option | outcome |
|---|---|
| The size of every locked table | Not built. Renaming a column of a large table would lock it on all replicas for two round trips more. |
| Infer scans from new catalog rows | Not built. `SET NOT NULL`, `ATTACH PARTITION` and `ALTER DOMAIN` each need a rule, and the server often proves a constraint without a scan. |
| The backend's scan counters at the commit | Not built. They include the client's queries, and earlier transactions that are not flushed. |
| **The difference of those counters across each command, times the table's size** | Exact for rewrites, validations and index builds. A command that can scan reads `pg_class` once more. |

The weights are estimates, not measurements: 256 kB for a statement, and a factor of 100 for a table whose expressions call a user's function.
A new relation counts twice, because it is locked under its provisional and its final id, and so do its TOAST table and indexes.
A function that is much slower than that still delays the applier.

`LargeDdlTest` checks the versions of both paths.
