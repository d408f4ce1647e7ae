# An INSERT with an expanded row waited for the wrong key

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | `INSERT ... VALUES ((row).*, 5)` got `23505` on a lagging replica, after the key's deletion was acknowledged. |
| Cause | `InsertedRow` counted `(row).*` as one value, so the scope came from a later literal. |
| Fix | A row with `.*` has no scope. |
| Cost (reasoned) | Such a statement waits for its whole table. |
| Test | `InsertedRowTest.acceptsNoOtherStatement` |
