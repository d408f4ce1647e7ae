# A row that moved to another partition got another identity value

[Native leases](../native-leases.md) have since replaced the mechanism on this page, and closed its open cases.

Found by a model that tested clients.

**Symptom.** A transaction inserted a row, rolled a failed `INSERT` back to a savepoint, and updated the first row's
partition key. The client had been told id 2, and the row committed with id 4.

**Cause.** A move fires the destination's row trigger for `INSERT`, but no statement trigger had taken a new observation
of the sequence. The rollback had restored an older one, so `resolve_identity` took the failed row's native value for a
new draw. If that equaled the moved row's id, it was exchanged.

**Fix.** A partitioned table with an identity column has a statement trigger for every `UPDATE`,
`refresh_identity_states`. Existing tables get it when their engine starts. It keeps an observation of its own
statement, because an `UPDATE` in a `WITH` query can start after the outer row has drawn its native value.

**Rejected (reasoned).** Skipping the exchange unless `are_identity_states_current`: an insert into another table makes
the states current again, and a rollback inside a row's expression would leave a native value in that row.

**Still open.** A statement's key is its call stack and `statement_timestamp()`. A routine that loops over one
statement which both moves and inserts rows through `WITH` keeps the previous iteration's observation. If it has caught
a failed insertion, and the `UPDATE` starts before the `INSERT`, the bug remains: the routine returned id 2, and the
row committed with id 4. The expected failure `sql_partitioned_identity_differs.py` shows it. A fix needs a key that
differs between the iterations, and none was tried.

**Cost (reasoned).** One trigger call for each `UPDATE` of such a table. It returns at once unless the transaction has
an observation.

**Tests.** `SequenceStorageTest.keepsTheIdentityOfARowThatChangesItsPartition` and
`keepsTheIdentityOfARowThatARoutineMoves` fail without the fix. `drawsASharedValueForARowWhoseExpressionUpdatesItsTable`
checks that the new trigger loses no draw.
