# An error inside a savepoint kept its advisory locks

Seen once by a model that tested the core. After an error inside a savepoint, other sessions could not take the
transaction-level advisory locks of that savepoint until the client rolled back. PostgreSQL releases them at the error.

**Cause.** `Pipeline.failTransaction` released locks only if no savepoint could recover the transaction.

**Fix.** It releases those taken since the last savepoint. Every way out of the failed state rolls that savepoint back.

**Test.** `LockTest.anErrorReleasesTheLocksOfTheInnermostSavepoint`
