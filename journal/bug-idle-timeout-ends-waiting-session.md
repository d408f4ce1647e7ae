# An idle timeout ended a session that waited for a lock

Found by a model that tested the import. A session with a temporary table and `idle_session_timeout` got 57P02 during
a wait for an advisory lock.

**Cause.** Its backend had the setting too, and was idle while the session waited at the dispatcher.

**Fix.** The agent sends Flush after each Sync, which stops the server's idle timers, so that the dispatcher enforces
both idle timeouts. If `set_config` or a routine sets `idle_in_transaction_session_timeout` in the open transaction,
the dispatcher lacks the value, and the backend still enforces it. No attempt failed.

A model that retested it found that the dispatcher ignored values such as `3e2` and `'0x100'`, which it now parses
(`LockLimitsTest`). A timeout that the backend enforces ends only the transaction, not the session, which is open
(`clients_dispatcher_misses_local_set_config.py`).

**Cost** (reasoned, not measured). Five bytes per Sync.

**Tests.** `PostgresSessionTest.idleTimeoutsSpareASessionThatWaitsForALock` and
`anIdleTimeoutFromSetConfigEndsItsTransaction`.
