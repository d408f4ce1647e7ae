# READ COMMITTED statements skipped a row that the applier had updated

Found by models that checked histories under faults and compared SQL with one server.

**Symptom.** `UPDATE`, `FOR UPDATE` and `ON DELETE CASCADE` omitted a row that always existed and matched. The cascade
committed an orphan. It took a concurrent writer that could not go home, and that changed a unique column, a
partition key, or any column of a table without a key.

**Cause.** Such an update is logged as a deletion and an insertion. The old row version then has no link to the new one,
so PostgreSQL's recheck finds the row deleted. The statement has no key of the row, so certification passes.

**Fix.**

- The origin adds a `Step.KeyChange` after a step in which an update has changed a key. If that concerns a single row, the
  step is applied as one `UPDATE`, for up to 16 steps of a batch. If a waiting statement then writes the row under the same
  key, its `COMMIT` conflicts, as after any applied update.
- In all other cases `ReplacementHistory` records the table: several rows, a move between partitions, generated columns,
  client code in constraints, DDL and large transactions. `ReplacedRowCheck` aborts a run that can write or lock rows of
  that table under an older snapshot, also through a cursor or a deferred check. The dispatcher replays the transaction
  if it can. Otherwise the client gets `40001`, as it does on one server for a row that moves between partitions.

Updating several rows in place was not built. They can swap unique values, the log has no order that is known to be
valid, and an error in apply stops the cluster.

**Faults of the first fix,** which a model found in a retest:

| symptom | cause | fix |
|---|---|---|
| An archive statement deleted a row that it had not copied. | Any single deletion and insertion became an `UPDATE`, so the recheck followed a deleted row to an unrelated one. | `KeyChange.isSingleRow` proves that both images are of one row. |
| A statement skipped a row that had taken the key of a deleted row. | The net change is a deletion and an update, which did not count as a replacement. | Every other `KeyChange` counts. |
| A replacement in an unrelated table aborted transactions that fire a trigger. | If any routine had dynamic SQL or an exception handler, every table counted. | Only the code that `CodeIndex` finds from the transaction's statements counts. Every table still does if that code has an exception handler, which releases the locks that name the tables. `CodeIndex` includes all trigger functions. |

**Cost (reasoned).** Each key update is a statement of its own in apply. The check is by table, so a writer that cannot go
home can abort statements on other rows. So can one that only deletes and inserts rows. The log has a new kind of step.

**Tests.** `statementFollowsAnAppliedKeyUpdate`, `statementThatCannotFollowAnAppliedUpdateFails` and
`lockingCursorSkipsNoReplacedRow` in `ReadCommittedTest`; all 13 cases failed before the fix. For the retest,
`statementFollowsNoDeletedRowToAnInsertedOne`, `statementSkipsNoRowThatTakesADeletedKey` and `uncalledRoutineMakesNoReplacedRowRelevant`.
