# A routine missed a commit that preceded an error of a lock's holder, or a rollback away from home

The error was left open by [the fix for rollbacks](stale-statement-after-rollback.md). A model that tested isolation found the rollback.

| | |
|---|---|
| Symptom | A client took a lock on one connection, and sold the last seat on another. Then the first got an error, or it ran at snapshot isolation away from home and rolled back. A routine at `READ COMMITTED` that had waited for the lock sold the seat again. |
| Cause | The routine continues without a barrier. Only `ROLLBACK` and `ROLLBACK TO` at home waited for the earlier commits. |
| Fix | Every request of a holder has a barrier, except a `COMMIT` whose writeset the dispatcher already has. So has its rollback after an error of the dispatcher. A holder is an attempt with effects at home, or one after a locking clause or `LOCK TABLE`. `LockReleaseOrder` delays the request until that version is applied, if a batch at `READ COMMITTED` that is no plain read is in flight on the replica. Such a batch that arrives later waits for the version itself. After 5 s the request gets `57P03`, and the locks stay until the version is applied. |
| Rejected | Aborting the waiter afterwards: PostgreSQL does not tell who has waited, so each error would abort all running routines, and those that cannot be replayed would get `40001`. Always waiting for the apply: statements at snapshot isolation would depend on unrelated tables, even without any `READ COMMITTED`. A barrier for every writer: away from home, a plain write keeps nobody waiting on other replicas, and its `COMMIT` releases the row early anyway. |
| Not fixed (reasoned) | A release that no request with a barrier precedes: the holder is aborted or loses a conflict, no barrier returns, or a statement or `COPY` that began before the sale fails after it. Away from home, the same holds for the locks of plain writes and DDL. See [the later fix](stale-statement-after-holder-abort.md). |
| Retest | Another model found that the later batches of a `COPY` counted as no waiter, so its trigger sold twice. That is fixed (`isolation_stale_copy_trigger_after_rollback.py`). Left to that later fix: away from home, a locking clause in a function or view made no holder (`isolation_stale_statement_after_indirect_lock.py`). The dispatcher would need the replica's report of row locks, or a barrier for every writer. |
| Cost (reasoned) | A round trip to the certifiers for each later batch of a holder. That is new at snapshot isolation, and for `SET` and savepoint commands. Without a quorum, these get `57P03`. Beside `READ COMMITTED`, they also wait for the replica's lag. `Run` has a new component. |
| Tests | `isolation_stale_statement_after_holder_error.py`, `isolation_stale_statement_after_table_lock_rollback.py`, and the two tests with `ReleaseVersion` in `ReplicaAgentTest` |
