# A client's settings, casts and privileges broke the agent's SQL

Found by models that tested the clients, apply and the import.

| symptom | cause | fix |
|---|---|---|
| After `ALTER DATABASE SET restrict_nonsystem_relation_kind`, no replica restarted. | The agent's sessions overrode a list of parameters. | `Connector` reads all user parameters from the database `postgres`, and sends them as startup parameters. |
| With `quote_all_identifiers`, `nextval` hung, also in later sessions. `pg_dump` failed beside a `TRUNCATE`. | The agent's functions ran under the client's settings, and PL/pgSQL keeps what it has compiled. | `function-guards.sql` fixes the parameters that change how SQL is read, for every function that fixes its `search_path`. |
| After an import, a serial column failed with `42725`. | An implicit cast made the agent's operators ambiguous. | The import refuses a cast between built-in types that is implicit or has a function. |
| After an import, DDL got `42501` for `pg_proc`. | The source's privileges in `pg_catalog` were restored. | The import omits and lists them. A cluster that already has them must be imported again. |

Each call of such a function sets eight more parameters, and the agent's startup message grows by about 4 KB. The time was
not measured.

`AgentSettingsTest` runs a workload with nearly every user parameter changed, by a seed, in the session and in the database.
The other tests are `clients_quote_all_identifiers_hangs_sequences.py`, `adoption_dump_fails_after_unrelated_truncate.py`,
`adoption_implicit_cast_breaks_sequences.py` and `adoption_catalog_revoke_breaks_cluster.py`.
