# READ COMMITTED statements skipped a row that the applier had updated

Found by models that checked histories under faults and compared SQL with one server.

**Symptom.** `UPDATE`, `FOR UPDATE` and `ON DELETE CASCADE` omitted a row that always existed and matched. The cascade
committed an orphan. It took a concurrent writer that could not go home, and that changed a unique column, a
partition key, or any column of a table without a key.

**Cause.** Such an update is logged as a deletion and an insertion. The old row version then has no link to the new one,
so PostgreSQL's recheck finds the row deleted. The statement has no key of the row, so certification passes.

**Fix.**

- A step with one deletion and one insertion is applied as one `UPDATE`, for up to 16 steps of a batch. The log does
  not tell such an update from a real deletion and insertion, so a waiting statement follows those too, as it already
  did if their keys were equal. If it writes the row under the same key, its `COMMIT` conflicts, as after any applied update.
- In all other cases `ReplacementHistory` records the table: several rows, a move between partitions, generated columns,
  client code in constraints, DDL and large transactions. `ReplacedRowCheck` aborts a run that can write or lock rows of
  that table under an older snapshot, also through a cursor or a deferred check. The dispatcher replays the transaction
  if it can. Otherwise the client gets `40001`, as it does on one server for a row that moves between partitions.

Updating several rows in place was not built. They can swap unique values, the log has no order that is known to be
valid, and an error in apply stops the cluster.

**Cost (reasoned).** Each key update is a statement of its own in apply. The check is by table, so a writer that cannot go
home can abort statements on other rows. The log's format is unchanged.

**Tests.** `statementFollowsAnAppliedKeyUpdate`, `statementThatCannotFollowAnAppliedUpdateFails` and
`lockingCursorSkipsNoReplacedRow` in `ReadCommittedTest`; all 13 cases failed before the fix.
