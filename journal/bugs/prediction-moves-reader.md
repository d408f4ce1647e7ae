# A prediction moved a reader to another snapshot

**Found** by CI: seed 1 of `DifferentialTest` failed once on PostgreSQL 18, and the summary did not show the statement.
24 runs on overloaded cores passed. With random pauses of up to 300 ms of the nodes' processes, 9 of 35 runs
failed in `runWritesDuringSnapshot`. That this was also the failure in CI is an inference.

**Effect.** A transaction at snapshot isolation that only read got `40001` in its second query, or saw a commit
that followed its first query.

**Cause.** A transaction that may need the home starts there. If the home is slow at that moment, it starts on
another replica, and the home can also change later. `HomeRouting.mustReplace` then moved it before any later
statement. A move rolls the attempt back, and replays it at the latest version.

**Fix.** A prediction moves a transaction that has a snapshot only before a write. A statement that needs the home
still moves it.

**Cost.** A transaction that reads, then selects a value such as `now()`, and then locks or writes a row away from home can no
longer move. A lock gets `40001`, and a write does not wait for the holder, which gets it. Later transactions with its first statement
start at home. The first version learned that only from locks: a model that retested it saw 19 of 20 updates pass a lock, and 1 of 20
after the correction (`isolation_writer_after_nextval_passes_row_lock.py`).

**Tests.** `HomeReplicaTest.aPredictionMovesAnOpenTransactionOnlyForAWrite` and
`aReaderThatStartedAtHomeDoesNotFollowTheHome` fail without the fix. The failure message of `DifferentialTest` now
includes its cause.

**The test's second failure.** With the fix and the same pauses, 5 of 36 seeds still failed. A writer that had started
beside a slow home could not move there, and got the documented `40001`. To wait for that home would delay readers
behind a paused replica. So the cluster's side of the test repeats such a transaction, at most three times for each
session, and compares every outcome again. The reader has no such allowance. 48 of 48 seeds then passed.
A second model found that too lax, so it now applies only to `40001`, and not to a plain query. It also proposed one repetition
for each transaction, but the home can still be slow at the retry.
