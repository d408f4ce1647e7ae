# A skipped version changed the status of other commits

Found by a model that retested the operator's tools.

| | |
|---|---|
| Symptom | After `skip-version`, once their ids had left the conflict window, `transaction_status` called committed payments `aborted`, and later the skipped transaction `committed`. |
| Cause | `CommittedIds` keeps only the last version of each block of 4,096 ids. The dispatcher compared that upper bound with the skipped versions. |
| Fix | The certifier gives no outcome (`08007`) if a skipped version lies between the id's origin and that bound. |
| Cost (reasoned) | Those ids expire early. A status query beyond the window reads all counters once more. |
| Test | `CommitHistoryTest.givesNoOutcomeBeyondTheWindowIfTheCommitMayHaveBeenSkipped` |
