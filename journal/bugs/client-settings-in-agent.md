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

## An implicit cast of a key's type

A model that retested the fix found that an implicit cast from the enum of a primary key to `text` stopped all replicas
with `42725` at the next `UPDATE`. The operators of enums, arrays, ranges and records are polymorphic, so the parser finds
no exact match, and SQL cannot select an operator by its operand types. The applier now uses such an operator only if the
type has no implicit cast to a built-in type. Otherwise it compares the results of the type's output function. That also
replaces the cast to `text` for keys without equality, which a client could redefine.

No index serves that column, so applying an `UPDATE` or `DELETE` can scan the table (reasoned, not measured). An
`AS ASSIGNMENT` cast costs nothing. The online import's `ImageQuery` still uses the operator. The test is
`AgentIsolationTest.appliesRowsWhoseKeyHasAnImplicitCast`.
