# Review of the tests that changed for format 5

A model that wrote none of the changes compared the tests of d85d1f33 with those of bdae3d3d, by reading. It ran no test.
The remedies are proposals.

| test | verdict | reason or remedy |
|---|---|---|
| Every `*FaultTest` and `*SimulationTest`, `OnSaleTest`, `ContentionTest` | As strict | Assertions, limits and seeds are unchanged, also since c02c6b92. |
| All system tests in CI | **Weaker** | Busy polling needs 16 cores, and a task has at most 8. Give `OnSaleTest` 16 cores in `list_java_tasks`. |
| The timeout of Python tests | **Weaker** | It raises `TimeoutError`, which `except OSError` catches, and which some tests turn into their known symptom. Call `pytest.fail` in `limit_duration`. |
| `test_superuser_commits_lost_in_cutover` | **Slightly weaker** | One commit precedes the cutover, instead of 2 s of commits. Keep the wait, and add `time.sleep(2)` after it. |
| `RowFallbackTest`, the identity rule | **Slightly weaker** | `DO ALSO` now gets a default value, and no longer an explicit one. Also expect `0A000` for `INSERT INTO t VALUES (101, 2)` in that mode. |
| `BackupTest.replicaWithAChangedRowIsOutvotedAndRebuilt` | Weaker, justified | It allows three log truncations instead of one. `docs/operations.md` promises only two replicas per backup, in turn. A logged difference without a rebuild still fails. |
| `HeldCursorCommitTest`, `test_failing_held_cursor_commits` | Changed, justified | `docs/sql.md` lists the new `0A000`. Both check that nothing commits and that the session continues. |
| The local-privilege and lock-table renumbering tests, `test_verify_ignores_old_roles` | Stricter | They were expected failures. The refusal, the 500 relations per call and the upgrade at a start are documented. |
| `test_verify_ignores_old_clustered_index` | Corrected | Its `CLUSTER` was never committed. |
| `RestartRuleTest`, `RestoreTest`, `LaggingReplicaTest`, `python/sequences` | Stricter | More cases, an exact version, and fewer expected failures. |
| `CertifierClusterTest`, `SequenceCallsTest`, `HeldLockKeyTest` | As strict | New signatures. The search for a row's key ignores only the table's lock marker. |
| `ClusterSimulation`, `ListWorkload`, `ListEngine` | As strict | Refactored. Odd seeds no longer set the removed `dispatcher.key_routing`. |
| Two tests of `RelationSizesTest` | Deleted with their code | `TruncatedTableTest` tests the page inventory that replaces it. |
| `KeyRoutingTest`, three tests of `OldSnapshotTest`, one of `ConfinedSchemaChangeTest` | Deleted with their code | The changelog omits the removed overlap of `CREATE TABLE` with the previous schema change. |
| The defaults of `TestCluster` | As strict | 4 event loops and 8 apply workers were the defaults on 32 cores. |
| The other changed Java tests | As strict or stricter | |
| The conversion to pytest | As strict, except for the timeout | All 307 scripts have a module. A random sample of 20 has the same triggers and assertions. Nodes now run without the optimizing compiler, as in the Java tests. |
| `known_issue` | As strict or stricter | The symptoms are the same or narrower. Other failures fail the test, and so does a pass unless `race` is set. |
| `.ci/run` | As strict | A failed test, a nonzero exit code, a task's timeout and a Java class without a report fail it. Skipped tests do not, as before: the summary only counts them. Five Java assumptions and one `skipif` can skip. Fail on any skip outside a list of these. |
