# `DEFERRABLE` is dropped, and the isolation level could change after `SAVEPOINT` (partly open)

Found by a model that tested the clients.

| | |
|---|---|
| Symptom | `transaction_deferrable` stays `off` after `BEGIN DEFERRABLE`. A change of the isolation level after `SAVEPOINT` succeeded, where PostgreSQL gives `25001`. |
| Cause | The dispatcher answers these commands itself. It discards `DEFERRABLE`, which has no effect below `SERIALIZABLE`, and did not check for savepoints. |
| Fix | A change of the isolation level gets `25001` under a savepoint. |
| Failed attempt | Commit f7da808f sent `DEFERRABLE` as a hidden `SET`. A model that retested it got `40001` in 10 of 10 transactions that then chose `READ COMMITTED`, so it was undone. A full fix needs the mode in `TransactionStart`, and a new message version. |
| Test | `PostgresSessionTest.refusesAModeChangeAfterASavepoint`, and the expected failure `sql_deferrable_is_ignored_after_set.py` |
