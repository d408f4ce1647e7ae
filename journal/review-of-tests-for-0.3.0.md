# Review of the tests that changed before release 0.3.0

A model that wrote none of the changes read the diffs from f5fc1e6d to 1eaaddd5, and ran nothing. The remedies are proposals.

No existing fault test or simulation has another limit, timeout or seed. Two workloads have changed: that of the model `row-locks`, and
that of the Python tests of backups and imports. No existing test was deleted, and `.ci` has only new durations.

## Existing tests

| change | verdict | reason or remedy |
|---|---|---|
| The model `row-locks` of `lazyrep check`, as in `HomeFaultTest` | Stricter check; **another workload** | It also reports `lock_overlap`. With its fourth operation, each earlier one has a quarter of the draws instead of a third. Draw the new one in addition, or keep the old mix for the old tests. |
| `LeaseRulesTest` | As strict for the certifier | The file is the same. `ACCEPT_FOREIGN_WRITESET` now also disables the dispatcher's record of grants, so its schedule must still give a wrong answer. With the fault off, the dispatcher can refuse the writeset first, so that run no longer shows that the certifier does. A fault for the record alone would restore that. |
| `ClusterSimulation`, `Scenario`, `ScriptedCluster`, `LockingStatement` | As strict | The new hook draws no random number for an existing workload. |
| `LockingEngine`, `LockingTransaction` | Changed with the code | They answer the home's new question about open writers. |
| `SimulatedClient`, `LeaseSimulationTest` | Stricter | `XX000` fails a run. A second workload checks that no two holders overlap. |
| `LeaseTest` in `engine-postgres` | Inverted with the code; stricter | It required no marker for a lock and a write of one row, which was the bug. All comparisons are exact, and a plain write must have no marker. |
| `HeldLockKeyTest` | As strict | The setup removes the second marker too, and still requires exactly one key. The assertions are the same. |
| `FakeAttempt` | Changed with the code; as strict | Only a leading `LOCK` at home defers the snapshot. `theFirstQueryTakesTheSnapshot` has the same expectations, but its case `LOCK events` now tests the fake and no replay. |
| `AnalysisTest`, `FootprintTest` | Changed with the code; as strict | The exact sets include views. |
| `UpdatePlanTest` | As strict | The operation can be on any line, but must name the table. The forbidden nodes are the same. |
| `ImportTest`, `test_import_swaps_composite_fields` | Stricter | No table may be reordered, and a refusal no longer passes. |
| `BenchmarkTest`, `test_import_pipes_large_tables` | As strict | Only the expected message changed. |
| `AttachedServerTest`, `test_transaction_id_wraparound`, `support/attached_server.py` | As strict | They give the node's private directory to the server's user. |
| The support for backups and imports | Stricter; **another workload** | It adds a table with an index that depends on the time zone, and runs `amcheck` on it at the end. The sources in `imports` are outside UTC. `check_zone_probe` ignores every `OperationalError`, including a lock timeout or a missing `amcheck`. Ignore only a failed connection. |
| `NettyTransportTest`, `FailureTest`, `TableLockVersionTest`, `HistoryCheckTest`, `ClientEncodingTest` | As strict or stricter | They only have new cases, or have moved. |

## Reproductions that became tests

All 97 modules that reproduced a bug are in `system-tests/src/test/python`. Most have the same statements, more cases, or only
`@known_issue` with their symptom. These differ otherwise:

| module | verdict | reason or remedy |
|---|---|---|
| `test_streams_of_large_row_crash_all_replicas` | Stricter | It compares digests instead of counts. It had lost its control, which was restored after this review. |
| `test_statement_text_halts_or_stalls_replicas` | **Slightly weaker** in one check | It no longer bounds another client's wait at 3 s. An open transaction now notices a replica that is silent for 1 s, but a delay without an error, as in a dispatcher, passes. Assert the result of `loop.stop()`. |
| `test_ddl_beside_concurrent_index_crashes_server` | **Shorter** | The race lasts 20 s instead of 75 s, and its control 3 s instead of 35 s. The crash has a new, forced test. |
| `test_shared_reader_misses_row_in_new_index` | **Fewer rounds**; a stricter assertion | Each build has one round instead of three. `40001` no longer passes. |
| `test_shared_reader_sees_half_of_migration` | **Shorter** | The load starts its migrations at the first shared statement instead of after 10 s, and they are 0.5 s apart instead of 2 s. |
| `test_move_releases_row_lock`, `test_isolation_change_releases_table_lock`, `test_hidden_savepoint_changes_results`, `test_truncated_bind_halts_replicas` | More cases; **no comparison with one server** | Each keeps a control on the cluster. The last two have the expected SQLSTATEs as constants. |
| `test_handover_ignores_writer_at_home`, `test_truncated_bind_halts_replicas` | As strict | They have two replicas instead of three. |
| `test_stale_drain_halts_new_home` | As strict | It no longer searches the logs for the exception, but the writer must commit. |
| `test_removed_backup_source_halts_certifier` | As strict | It waits for a log line and a commit instead of 20 s. Its control has one certifier instead of three. |
| `test_uncompared_backup_makes_damage_permanent` | Changed with the code; as strict | It also accepts the refusal of the backup, and still requires all rows. |
| `test_local_authorization_drops_set_role`, `test_routine_breaks_replication_connections` | Stricter | The control is now the first case of the only test, and has no result of its own. |

## Not read

- The new tests that are no such reproduction, and the new workload of the lease simulation.
- The docstrings and assertion messages of the moved modules. Their syntax trees were compared without them.
- The authors report that the shortened tests still fail on 0.2.0. This review did not check that.
