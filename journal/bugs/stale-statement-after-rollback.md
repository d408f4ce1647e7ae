# A routine missed a commit that preceded the rollback of a lock's holder

Suspected by a model that read the code, and reproduced by the one that fixed it.

| | |
|---|---|
| Symptom | A client locked a row on one connection, sold the last seat on another, and rolled the first back. At `READ COMMITTED`, a routine that had waited for the row counted no sale and sold the seat again. |
| Cause | The routine's barrier preceded its wait. A holder's commit follows all earlier versions on its replica, but a rollback released the locks at once. |
| Fix | `ROLLBACK`, `ROLLBACK TO` and the disconnection of an idle lock holder at home await a barrier. The replica releases the locks once it has applied that version. |
| Not fixed | Errors, and holders away from home, got [a later fix](stale-statement-after-lock-release.md). |
| Cost (reasoned) | One barrier and the replica's lag for each such rollback. Without a quorum, `ROLLBACK` takes the start timeout, and `ROLLBACK TO` fails. |
| Test | `isolation_stale_statement_after_rollback.py`, `HomeReplicaTest.aHoldersRollbackToASavepointWaitsForAllCommits`, `HomeReplicaTest.aRollbackSucceedsWithoutAQuorum` |
