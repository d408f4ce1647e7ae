# ALTER TABLE ran its actions in text order on the embedded engine

Found by a model that tested clients.

**Symptom.** `ADD CONSTRAINT c CHECK (...), DROP CONSTRAINT IF EXISTS c` left no constraint. New columns, defaults
and `NOT NULL` were subject to the same order.

**Cause.** PostgreSQL runs drops first, then changes of type, then new columns, and then the rest.

**Fix.** `AlterActions` sorts the actions so. Each action is a schema change of its own, so sorting alone would
break three forms that worked:

- `ADD PRIMARY KEY (id), ADD parent int REFERENCES t`. Foreign keys are now added with the last action.
- `ADD b int, DROP a` on a table of one column. H2 needs a column, so a placeholder exists until the last action.
- Moving a serial column's default to another column. The sequence now stays until the last action.

The log holds the resulting schemas and rows, so older logs replay as before.

**Cost.** `ADD c int DEFAULT 1, ALTER c DROP DEFAULT` now gets `42703`, and `RENAME` in a list `42601`, as on PostgreSQL.

**Test.** The cases with `seats`, `single` and `moved` in `postgres-migrations.txt`.
