# Identity columns gave duplicates, replaced an explicit value, or ignored setval

[Native leases](../native-leases.md) have since replaced the mechanism on this page, and closed its open cases.

Found by a model that tested isolation. Partly fixed.

An identity default draws from the replica's own storage, and a row trigger exchanges that value for a shared one.

| symptom | cause | fix |
|---|---|---|
| Each replica counted from 1 for rows of an inheritance child. | The child had no trigger. | Descendants get the triggers, also at a replica's start. |
| The same for `SET column = DEFAULT` of a second identity column, found while fixing this. | The triggers kept their first column list. | They are replaced if they lack a column. |
| The same through a rule. | `NEW` copies the default into a statement on another table. | An `ON INSERT` or `ON UPDATE DO INSTEAD` rule that uses the column gets `0A000`. With `ON UPDATE DO ALSO`, `SET id = DEFAULT` does. |
| An explicit value was replaced. | Every read of the storage counted as a draw. | Scans are subtracted. The native `lastval` and the storage's movement decide whether a value was drawn again, and `40001` is raised if neither does. |
| `2200H` after a `setval` that rolled back. | Only commits move the storage of other replicas. | Before a statement and after each row, exhausted storage takes the position of a counter with a later epoch. |

**Failed attempt.** Aligning all storage near its bound moved it behind draws that awaited their exchange, and a tester
got duplicates. `isolation_identity_duplicates_near_bound.py` tests that.

**Not covered.** The trigger still infers draws, because the default calls no function that can be replaced. By the code:

- Of the rules of an earlier release, [only those of `INSERT`](old-rule-repeats-identity-values.md) are checked before their table is altered.
- A statement can still get the false `2200H` if another backend of its replica has just drawn the last native value.
- A statement that reads `pg_sequences` can still have an explicit value replaced, if that is the backend's previous
  value and another draw returns the same number meanwhile.

**Cost (reasoned).** One catalog lookup for each statement and each drawn value, and a certifier request at the bound.

**Tests.** In `SequenceValuesTest`: `drawsSharedIdentityValuesForRowsOfInheritanceChildren`,
`drawsSharedValuesForAnUpdateOfAnAddedIdentityColumn`,
`refusesARuleThatCopiesAnIdentityDefault`, `keepsAnExplicitIdentityValueThatIsReadFromTheSequence`,
`continuesAnExhaustedIdentityAfterASetvalThatRollsBack` and `continuesAnIdentityWhoseStorageAStatementExhausts`. Also
`isolation_identity_exhausted_within_statement.py`.
