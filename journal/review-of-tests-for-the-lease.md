# Review of the tests that changed for the lease

A model that wrote none of the changes compared the tests of 9fcbc27c with those of ede58bda, by reading. It ran only the tests that it restored.

| test | verdict | reason or remedy |
|---|---|---|
| `ParallelApplyFaultTest.historyCheckCatchesSkippedSnapshotCheck` | Stricter | One round must find the anomaly instead of 60, and the same load must pass without the fault. |
| `TestCluster.holdApply` | As strict | Its wait precedes the fault, and fails on a timeout. `LeaseTest.replacesAHomeThatStopsApplyingDuringACommit` covers the window that it skips. |
| The other changed fault, simulation, backup, recovery and commit outcome tests | As strict | `LowDiskBackupTest` has another interval, because an overdue backup now needs only one replica. |
| The copy before `TRUNCATE`, the ended row lock, waits instead of `40001` | Weaker, justified | One server behaves the same. See [the design](home-lease.md). |
| `HomeReplicaTest`: `ROLLBACK` gets `40001` without a quorum or a home | Changed, justified | `docs/guarantees.md` promises that for a lost lock. |
| `LockWaits.assertExcluded`, 10 calls | **Was weaker**, restored | A native wait passed even without the lock's conflict key. A waiter on an older snapshot must now get `40001`. |
| `LockTest.breaksADeadlockOfFences` | **Was deleted**, replaced | By `PostgresCornerCasesTest.endsACycleOfTableLocks`. |
| `HomeReplicaTest`: a paused home, conflicts at a high rate | **Were deleted**, restored | The rate is now that of the table. |
| `TransactionReplayTest.aTableLockThatAWriterHasPassedAbortsTheFirstQuery` | **Deleted**, fails if restored | The query returns the writer's row instead of `40001`. The probable cause is that the fake home has no table locks; that is unconfirmed. |
| `ReadCommittedTest.deferredCheckIsFresh`, `constraintTriggerIsFresh` | **Weaker** | Their successors hold no apply, so a stale deferred check would fail them only by chance. |
| `ConfinedSchemaChangeTest.ordersTwoDependentChanges` | **Weaker** | Without the held apply, the trial can find the conflict before certification. |
| `test_read_committed_gives_40001` | Weaker, justified | No session is pinned away from home. The design ends such a session with `57P02`. |
| `test_writer_after_nextval_passes_row_lock` | **Slightly weaker** | A buyer's `40001` counts toward the limit of failed rounds, instead of failing the test. |
| `HeldLockKeyTest` | **Slightly weaker** | Three of four concurrent writers roll back, and `40001` is accepted. |
| `AgentIsolationTest.earlyApplyNoticesNewExpressions` | Unknown | Nobody has checked that it still fails without its fix. |

Not reached: most engine tests, including the engine's `LeaseTest`; the dispatcher's fakes and the changes of its `LeaseTest`; `DifferentialTest`,
`IndirectValuesTest` and `HeldCursorCommitTest`; the Python tests of bulk loads, object ids, sequences and verification; and all later commits.
