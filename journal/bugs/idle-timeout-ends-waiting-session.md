# An idle timeout ended a session that waited for a lock

Found by a model that tested the import. A session with a temporary table and `idle_session_timeout` got 57P02 during
a wait for an advisory lock.

**Cause.** Its backend had the setting too, and was idle while the session waited at the dispatcher.

**Fix.** The agent sends Flush after each Sync, which stops the server's idle timers, so that the dispatcher enforces
both idle timeouts. Once a transaction may have set `idle_in_transaction_session_timeout`, the agent reports its value
after each run. No attempt failed.

A model that retested it found that the dispatcher ignored values such as `3e2` and `'0x100'`, which it now parses
(`LockLimitsTest`). It also found that a timeout from `set_config`, which the first fix left to the backend, ended only
the transaction (`clients_dispatcher_misses_local_set_config.py`). A value that `set_config` or an error had reverted
still ended the session (`aRevertedIdleTimeoutKeepsTheSession`). Both are fixed.

**Cost** (reasoned, not measured). Five bytes per Sync, and a round trip to the backend for each run of a transaction
that has set the timeout.

**Tests.** `PostgresSessionTest.idleTimeoutsSpareASessionThatWaitsForALock` and
`anIdleTimeoutFromSetConfigEndsItsTransaction`.
