# The hidden savepoint dropped a read-only mode

Found by a model that compared random schedules at `READ COMMITTED` with one server.

**Symptom.** Beside any other transaction at that level, `set_config('transaction_read_only', 'on', true)` or `SET LOCAL` in a routine had no
effect, so a later `DELETE` committed. `pg_export_snapshot()` got `25001`.

**Cause.** PostgreSQL restores the access mode when it releases a savepoint, and exports no snapshot in a subtransaction.

**Fix.** After a run with user code, the agent reads the mode before the release, and sets it again. A run that gets `25001` in the savepoint
is undone, and runs again without one. Both use the server's answer, so a computed name of the parameter is covered. Omitting the savepoint
for all user code was rejected: routines that wait for DDL would get `40001`.

**Cost.** One `SHOW` in the round trip of the release, and one more round trip in a read-only transaction.

**Open.** A run that cannot be undone, as after `setval` in the same message, still gets `25001` from `pg_export_snapshot`.

**Test.** `test_hidden_savepoint_changes_results.py`.
