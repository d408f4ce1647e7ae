# Review of the tests that changed before release 0.2.0

A model that wrote none of the changes compared the tests of 657a9af4 with those of ed37b1fe. It only read them, and ran nothing.
The remedies are proposals.

No existing fault test or simulation has another limit, timeout, workload or seed. `test_planned_identity_values`, which fails no
node, has one more session.

| change | verdict | reason or remedy |
|---|---|---|
| `RowLockTest` | Changed with the code; stricter | The dynamic lock left the parameter list for a test of its own. That keeps both checks of its conflicts, under a lease, and requires a refusal without one. |
| `LeaseTest` in `dispatcher` | Inverted with the code | The shortcut for a write on a fixed snapshot is gone, so the write must wait for its table. The other assertions are the same. |
| `ScopeVersionsTest` | Changed with the code; **weaker** | Scopes of one slot now share a version, so the check that an unchanged scope keeps a lower one remains only for other slots. The lower bound, on which results depend, keeps its seed and its 2,000 steps. |
| `SegmentedLogTest` | One test deleted with its cache | The other tests are the same. |
| `ColdReplicaTest`, `test_mirrors_leave_no_trace` | Deleted with the mirrors | One deleted case also checked that a restarted replica gets traffic again. |
| `SharedBackendTest` | Inverted with the code; stricter | It required an abort before `now()`. It now requires the right start time and snapshot, also from a routine and a cast. The case `age(timestamp)` is gone. |
| `SharedBackendsTest` | As strict | Only a name changed. |
| `test_shared_reader_fails_at_now` | Stricter | The expected failure keeps its body, and must pass. |
| `test_stored_lock_text_leases_no_table` | Stricter | The expected failure must pass, with the same assertion and `lock_timeout`, in 13 variants. |
| `test_planned_identity_values` | Stricter | It has a fifth session, checks the order after each insertion, and has an injected fault. The required count is the same. |
| `LargeTransactionSimulationTest` | Stricter | The existing test draws the same random numbers, because `requestsTableLocks` precedes the new draw. A second test covers `WRITER_KEYS` again, and requires such a commit. |
| `StoredFormatTest` | Stricter | It adds format 5 and its slot. The expected versions of formats 1 to 4 are the same. |
| `LocalRolesTest` | Changed with the code; **slightly weaker** | The owner gets `pg_monitor` through another role, so this test no longer covers a direct grant to it. Grant it directly to a role that runs the DDL. |
| `test_predefined_owner_becomes_superuser` | Changed with the code; as strict | `pg_signal_backend` replaces `pg_monitor`, which is no longer a superuser. No test imports an object of `pg_monitor`. |
| `LeaseWorkload`, `Scenario`, `ScriptedCluster` | As strict | The empty settings became a default method. |
| `BenchmarkTest`, `CertifierScenarioTest`, `ActiveSetSizeTest`, `KeyRangeChecksumTest`, `PostgresImageTest`, three Python modules | Stricter | They only have new cases. |

## The checker of the independent fault runs

That checker, which is not in this repository, reported a cycle for a transaction that had read its own write. It now treats such a
read as one of the preceding version. **The checker was wrong, and the change is right.** It affects only rows with the reader's own token.

- At snapshot isolation, a wrong position of that write still gives a cycle, through the snapshot that its stored position implies.
- At `READ COMMITTED` it is **slightly weaker**: nothing compares the count that was read with the stored position, unless the write
  had a `RETURNING` clause. Require that equality for a committed reader.

## New tests

No new test is unable to fail, and none asserts an upper bound of a duration. These risks are reasoned. None was observed.

| test | risk |
|---|---|
| `test_value_planned_after_an_execution_is_out_of_order` | It needs overlapping draws within the condition timeout, and does not force them. |
| `test_fast_paths_keep_their_invariants` | It sleeps for 0.2 s instead of waiting for the waiter, so on a slow machine it can pass without an announcement. |
| `test_texts_and_waits` | `SELECT 1` must end within its `statement_timeout` of 400 ms. |
| `test_statement_statistics` | Its exact counts need each dispatcher's reply within 2 s. |
| `AdjacentScopesTest` | It allows 10,000 reads until a hit, and a load has a timeout of 1 s. |
| `test_dump_at_home_delays_truncate` | It ignores the SQLSTATE of the `TRUNCATE`, so any failure of that passes. Require `55P03`. |
| `releasesReservedBackendsThatNoTransactionNeeds` | It does not check that a backend was reserved before. |

## Not read

- The two stored samples of format 5.
- The fixtures and helpers that did not change, except for a few lines behind these verdicts.

## Changed after this review

The dynamic lock of `RowLockTest.modesConflictAsOnOneServer` runs under a lease, because a replica now refuses it without one. Its assertions are the same.

`LockWaits.assertCertified` had a race, which failed `PostgresCornerCasesTest` once. A replica releases the holder's lock before its certification, so
the waiter's `COMMIT` could come first, and the holder was then replayed. With that replay prevented, the waiter won 12 of 382 rounds on a busy machine, and
both never committed. The waiter now commits after the holder, and must still get `40001`.
