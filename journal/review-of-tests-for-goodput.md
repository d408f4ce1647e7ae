# Review of the tests that changed with the work on goodput

A model that wrote none of the changes compared the tests of 02ad86f0 with those of 1b30f710, by reading.
It ran two experiments, once each, which the table names. The remedies are proposals.

| change | verdict | reason or remedy |
|---|---|---|
| Existing fault tests and simulations | As strict, except as listed | No seed, limit or timeout has changed. `SimulatedNetwork` draws the same random numbers. |
| `SimulatedCertifiers.cutPower` (1866d3fd) | The fake was wrong; stricter | It dropped synced bytes, and assumed a sync at each snapshot. Experiment: without the sync in `StreamService.sync`, `PowerLossTest` fails. |
| `SharedBackendsTest` (216572d3) | The test was wrong; **slightly weaker** | It waited for imports that leases prevent. `UNIQUE` and `FOREIGN_KEY` still pass a restart, but in a test that requires only one shared statement of any model, and no import. Run them at snapshot isolation in the first test. |
| `test_mirrors_leave_no_trace` (bc4be8ce) | **Slightly weaker** | The fixed round count depended on speed. But the check of the committed version is gone, so an extra commit that changes no value passes. Require `initial_version + sold_count`. |
| `ActiveSetTest`, `ActiveSetSizeTest` (5aca8d24) | The test was wrong; **slightly weaker** | Its probes reset the queue lengths. Shrinkage is now checked by tier, and no longer by routed queries. A queue length of 40, exactly the limit of five replicas, became 36. Experiment: 40 passes too. Two cases and a check of hysteresis are new. |
| `SharedBackendTest`, `SharedBackendsTest` (db3a8f3e) | As strict | Only the setup is retried, until it is shared. The slow statement's import is now checked in a second transaction. One written value changed from -1 to 1000. |
| `LargeTransactionSimulationTest`, `LargeCertificationTest` | Changed with the code; **weaker for old logs** | Key ranges replace the `WRITER_KEYS` request, so the seeds give other schedules. That lock remains for old logs, with one unit test and no simulation. |
| `BatchPlannerTest` | Inverted with the code | A draw at `READ COMMITTED` needs no barrier. `servesNoCachedValueAfterSetvalHasReturned` checks the reason, but only in autocommit at the default level. |
| `LeaseTest`, a row lock in a busy table | Inverted with the code; stricter | It now requires a brief lease and the home. |
| `test_trigger_lock_leases_no_table` | Stricter | The only deleted expected failure. It keeps its trigger and assertion, and must now pass. `test_stored_lock_text_leases_no_table` holds the remaining case. |
| `RefusedStatementsTest` | Changed with the code | Publications are supported. A row filter is still refused. |
| `pause_processes` | **Slightly weaker** | It now ignores a process that has exited before `SIGSTOP`, so five existing tests no longer fail there after such a crash. Ignore it only in the benchmark. |
| `WireSession`, `WireSessionPair` | As strict or stricter | Binary values are compared exactly. Existing callers still compare the order of rows. |
| `KeyRangeChecksumTest`, `ImageCopyTest`, `RecentScopesTest`, the lock schedules | Stricter | More cases or assertions. |
| The other changed tests and fakes, `check`, `.ci/run` | As strict | New cases, signatures and packages. The default models are the same. |

## New tests on a slow machine

These risks are reasoned. None was observed.

| test | risk |
|---|---|
| `SharedBackendTest.runsAParameterThatReadsTheStartTimeAlone` | It requires exactly one shared statement, without the retry for a segment's timeout of 100 ms. |
| `test_planned_identity_values` | It needs overlapping draws, and 500 planned values within the condition timeout. |
| `test_exclusive_cache_keeps_order` | It sleeps for 1.5 s and does not check that the cache became exclusive, so it can pass without testing one. |

## Not read

- Most new tests. Those with real processes were searched for sleeps, timeouts and thresholds, and about a dozen were read.
- The history of new tests outside the five commits above, and `CachedRowsModel`.
- Product code, except for a few lines behind these verdicts.
- Commits after 1b30f710.

After this review, `test_mirrors_leave_no_trace` checks the committed version again. `LargeTransactionSimulationTest` simulates
`WRITER_KEYS` again, in a test of its own. With a lock that lets single-key writers pass, that test fails for both seeds, and the other one passes.
