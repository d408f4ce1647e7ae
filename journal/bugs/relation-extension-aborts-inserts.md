# Transactions that inserted different rows got 40001

**Found** by CI: a test of `SequenceValuesTest` with four sessions failed once with "could not serialize access due to a
concurrent commit", although its sessions share no row. A model traced it.

**Cause.** `BlockerResolver` aborted every backend that `pg_blocking_pids` named for the applier. That includes the holder of a
relation extension lock, which a backend has only while it adds a page to a table or index.

**Fix.** `ServerMonitor.findBlockers` omits a waiter whose wait event is `extend`. It adds a read of the activity table to each
poll, which was not measured by itself.

**Test.** `ExecutionTest.keepsTransactionsThatExtendATableBesideTheApplier`, which got 40001 without the fix.

**Not proven.** The failure in CI left only its message. 25 repetitions of the tests on busy cores, and 9,900 similar transactions,
did not repeat it. Of the four sources of that message, the other three need `READ COMMITTED`, local state, or a transaction whose
first round trip takes no snapshot. By the code, a backend's deferred `ROLLBACK` can also get its next borrower aborted, but
only when DDL or `TRUNCATE` waits for the previous reader. That was left unchanged.
