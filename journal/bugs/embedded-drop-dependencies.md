# DROP SCHEMA and DROP VIEW missed dependencies on the embedded engine

Found by a model that tested clients.

| symptom | cause | fix |
|---|---|---|
| `DROP SCHEMA` without `CASCADE` dropped the schema's sequences. | H2 does not know the sequences, and saw an empty schema. | It gets `2BP01`. |
| After `DROP SCHEMA ... CASCADE`, each `INSERT` failed whose default drew from one of these sequences. | To H2, the sequence's name is a string. | Such defaults are dropped. Another dependent, such as a `CHECK` with `nextval`, gets `0A000`. |
| `DROP VIEW a, b` got `2BP01` if `b` depends on `a`. | H2 drops one view at a time. | Listed dependents are dropped first. |

The log holds the resulting schemas, so older logs replay as before. `ALTER COLUMN ... DROP DEFAULT` removes a default
that an earlier release has left.

**Test.** The cases with `legacy`, `counters` and `base` in `postgres-migrations.txt`.

A model that retested it got `0A000` for a text default that equalled the name of the sequence. Only an argument of a sequence
function now counts (`sql_drop_schema_with_name_literal.py`).
