# A change of a key to an equal value misses a concurrent reference

Found by a model that compared schedules of two sessions with one server.

**Symptom.** A transaction changes a `numeric` key from `3` to `3.00`. Another replica then commits a new reference to
it, and the first transaction commits too. With `ON UPDATE CASCADE` the reference stays `3`, and `ON UPDATE RESTRICT`
raises no error. On one server the insertion waits for the key change. The values are equal, so the row is no orphan.

| variant | outcome |
|---|---|
| `FOR UPDATE` before the change | `40001` |
| Both sessions at `READ COMMITTED`, without `lazyrep.replica` | The second waits. |
| The reference commits before the `UPDATE`, with `RESTRICT` | The error of one server |
| A `citext` key, or a nondeterministic collation, and a change of case | `40001` |

**Cause.** PostgreSQL treats a referenced key as changed if its bytes differ. `ConflictKeyBuilder.addKeys` takes a
constraint key only if the hashes differ or the key is lossy, and equal numbers must have equal hashes.

**Fix.** An update also takes each referenceable key whose fields differ in the row image. That covers `-0`, intervals, `jsonb`,
`bpchar` and arrays too. Taking all referenceable keys after a change of any of them would have aborted references to an unchanged key.

**Test.** `ConflictKeyTest.changeOfAKeyToAnEqualValueExcludesNewReferences`.
