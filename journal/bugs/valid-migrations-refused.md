# Two ordinary migrations were refused

Found by a model that tested the applier. Both failed their trial, and so got `0A000`:

- A new column with a volatile default, on a table with a row that violates a `NOT VALID` check or `NOT NULL`. Replicas insert the
  rows again. The trial now has the same [fallback for rows](row-that-no-replica-applies.md) as the apply.
- An `UPDATE` that corrects a value, followed by an index on an expression that fails for the old one. Replicas delete
  and insert the row, and the build evaluates the deleted one. The trial now also
  [removes dead rows](ddl-that-no-replica-applies.md) after an error.

Each runs twice on every replica, and the second rewrites its table (reasoned). The tests are
`copiesRowsThatViolateUnvalidatedCheck` and `buildsIndexThatRejectsRowBeforeOwnUpdate` in `DdlReplayTest`.
