# The first statement of a transaction saw half of a migration

Found by the model that fixed [the same for shared backends](shared-reader-sees-half-of-migration.md), with the generative test of that
fix. About one autocommit read in 3,000 still returned a new column without its values, or a total without a dropped partition.

**Cause.** PostgreSQL takes the snapshot before it waits for a table lock, and reads the catalog afterwards. One server has that anomaly
at `REPEATABLE READ` too, but not at its default level. Here snapshot isolation is the default.

| the first run | fix |
|---|---|
| Starts while its replica applies a schema change, and has no current analysis | It waits for the end of that change. Its barrier would have made it wait a moment later. |
| Has started earlier | The applier records its `ACCESS EXCLUSIVE` locks before each schema change commits (`ExclusiveLockHistory`). If a change after the snapshot has locked one of the run's relations, the dispatcher repeats the run. |

A statement that held its lock before the change would have blocked the applier, so the second rule repeats no long query needlessly. The
test of a current analysis would: `CREATE FUNCTION` and `CREATE INDEX` outdate it.

The relations come from the analysis, or without one from the backend's locks after the run. I had first used the statement's words instead, in the
wrong belief that such a run has been rolled back by then. A model that retested the fix starved a query with `ALTER TABLE` on a namesake in another schema.

**As on one server at `REPEATABLE READ`,** these still see new definitions with old rows: a later statement on a table that the transaction has not
read; a session with temporary objects; and a statement without an analysis that has started before the change, and fails or streams its result.

**Cost.** One more query in the apply of each schema change.

**Test.** `isolation/test_first_statement_sees_half_of_migration.py` forces the second case. Only `test_readers_beside_generated_migrations.py`
reaches the first, by chance. `schema_changes/test_unrelated_ddl_aborts_first_statement.py` has the namesake.
