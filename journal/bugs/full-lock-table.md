# A client that filled the lock table restarted the replica's server

Found by a model that tested the guards.

**Symptom.** One transaction with about 30,000 unreleased savepoints ended every transaction and temporary table of its replica.

**Cause.** Each transaction id takes an entry of PostgreSQL's shared lock table. The applier and the WAL tracker got 53200,
and any error of theirs counted as a failure of the engine.

**Fix.** `LockTableRecovery` rolls back, aborts the client transaction with the most locks with 53200, and repeats the work:
apply, the catalog reload after a schema change, or the WAL flush. Only a backend with more than `max_locks_per_transaction`
locks is aborted. Waiting instead would let an idle client stop apply. The connection that owns the temporary replication
slot needs no entry any more, because any error drops that slot. A failed query for blockers no longer ends their polling.

**Cost.** One more connection per replica.

**Tests.** `guards_full_lock_table_restarts_replica.py`, `EngineFailureTest.applyAbortsOnlyTheTransactionThatFillsTheLockTable`.
