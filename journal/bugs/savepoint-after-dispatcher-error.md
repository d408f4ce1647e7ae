# A savepoint recovered from an error that only the dispatcher saw

Found by a model that tested the import. After a cancel request or a timeout at the dispatcher, `ROLLBACK TO`
succeeded. With pgjdbc's autosave it undid an acknowledged `INSERT`. It revived a transaction whose advisory lock was
released. After a `COPY` it halted the dispatcher.

**Cause.** `BatchExecution.fail` left the transaction recoverable unless it knew of a danger. Only
`ClientConnection.processInput` caught a session's exceptions.

**Fix.** `fail` ends the transaction. The exception is a wait for the batch's own table fence, before anything was
sent, because migration tools retry `lock_timeout` and `NOWAIT` in savepoints. Errors in the dispatcher's own
commands, such as an unknown prepared statement, interrupt no batch and stay recoverable. A failed transaction that
releases its locks forbids a replay. `COPY` data waits for no claim. Callbacks from timers and shared objects enter a
session through its `SessionGuard`, which ends only that connection. No attempt failed.

A `SAVEPOINT` or `RELEASE` that fails in the backend ends the transaction too
(`TransactionControlTest.aCancelledSavepointCommandEndsTheTransaction`). A model that retested this found that it
included syntax errors, which are recoverable again (`PostgresSessionTest.recoversFromASyntaxErrorInASavepointCommand`).

The guard at first missed the timers and callbacks of index changes, lock waits and lock confirmations
(`SessionGuardTest`).

**Cost** (reasoned, not measured). A cancel request that arrives during a barrier, a claim or a replay ends the whole
transaction, where PostgreSQL would end only the statement.

**Tests.** `InterruptedSessionTest`, which injects each of seven faults after every event of seven scripts, and the
scripts `*_autosave_*.py`, `*_crashes_dispatcher.py` and `clients_savepoint_revives_transaction_without_lock.py`.
