# Tests that were changed after they had failed

A model that wrote none of the changes compared each test with its earlier form, by reading.

## Up to c1b740d

| change | verdict | remedy, applied |
|---|---|---|
| The versions in the tests of `verify` and `skip-version` | As strict | |
| A commit without a quorum may get `57P03` | As strict | |
| A paused follower's vote requests are blocked | As strict | |
| The simulated latency of the routing test fell from 1 to 0.2 ms | Weaker | Cases at 1 ms on both sides of the lag limit, and on both sides of the cap of 60 ms |
| A test drops a schema whose routine sets `search_path` | Weaker: it hid a spurious `40001` | That error no longer occurs. The test creates such a routine itself. |
| A read that DDL overtakes may be a certified write | Slightly weaker | It waits for the reader's lock request before the DDL. |
| The demo uses 8 connections in a closed loop | Weaker | None in CI, where a fixed rate would assert a speed |
| The history test of parallel apply | Weaker | It waits for 200 commits again, and also runs with the default number of connections. |
| The counts and exclusions of the differential tests | Weaker | 20 groups, 24 routines and 40 steps again. The constraints are checked after each skipped write. |

## With the fixes of format 4

46 of 48 changed files were as strict or stricter, and no fault test had changed. The other two were corrected as the reviewer proposed.

- `LargeTransactionTest` no longer required an early apply when the origin commits in place. That commit can precede the apply, so the
  test now repeats the transaction until one is early, and checks the content each time.
- The reference file of stored records lacked the voter file.

`OnlineImportTest` changed afterwards: a closed source keeps one event trigger, which refuses DDL. The test requires exactly that object.
Another model read the change, and found it as strict.

A third model read the 111 test files that changed between dd68ccd and 659bb02. None was weaker without cause.

- Four scripts, whose bug is an endless wait, now allow 20 to 90 s instead of 6 to 10 s. They no longer detect a late timeout.
- `suspected_rebuild_repeats_stale_peer.py` allows 180 s instead of 45 s for the same reason.
- `operator_health_ok_without_certifiers.py` writes only through the connected replica, with the same assertions.

A model that did not write them read the changes of `DiskFaultTest` (8a51af6) and `ImportFromClusterTest` (a217b6a). Neither is weaker.

## Failures of a run at a load average of about 130

| test | cause | change |
|---|---|---|
| `ClusterCommandTest` | A `CREATE TABLE` of over 200 ms takes three versions. | It counts the versions of inserts. `RestoreTest` and `StatusPageTest` had the same assumption. |
| `HistoryCheckTest` | 2,000 transactions contain on average fewer than two early status queries. | 25,000 for that test, and 6,000 for the others |
| `StatusPageTest` | It read a figure of the latest interval after the errors had ended. | The errors continue until all figures match. |

A model that did not write these changes (4a72e03, fc0e9eb) found them as strict. `RestoreTest` no longer requires one version
for a `DROP TABLE`, but still requires the exact last version in the backup.

## From c02c6b9 to 25b94a8

A model that did not write them read all changed and deleted tests. The three deleted scripts passed once each at ccf9384.
Tests that the table omits are as strict or stricter.

| change | verdict | remedy, applied |
|---|---|---|
| `RowLocksTest` replaces `isolation_ddl_commit_releases_row_lock_early.py` | Weaker: the script's case passed without the fix | The waiter counts without awaiting the holder's `COMMIT`. Both cases fail without the fix. |
| `RowLocksTest` and `LockConflictsTest` replace `isolation_lock_waiters_starve.py` | Weaker: one commit in 97 rounds sufficed | Five consecutive commits. Only the unit test covers the turns of a newcomer. |
| `HomeReplicaTest` replaces `stall_home_applier_exceeds_bound.py` | Weaker with cause: 1.9 s of simulated time, and no real applier | None in CI, where it would assert a speed |
| `durability_dispatcher_reaches_only_leader.py` and `durability_full_tmp_keeps_home_in_service.py` allow 90 s instead of 20 and 15 s | Stricter in their results, and no longer detect a late recovery | |
| The marker of `guards_attach_waits_for_partition_load.py` required a `TRUNCATE` to succeed with a `lock_timeout` of 1 s | Stricter, but dependent on speed | The former marker. `PartitionLoadTest` requires the same with 30 s. |

## From 5d03321 to eba27dd

A model that did not write them read these changes, which include the remedies above. Two are weaker, both with cause:

- `PostgresSessionTest` lost its `DEFERRABLE` cases, because that fix was undone.
- The marker of `guards_attach_waits_for_partition_load.py` accepts `55P03` for the `TRUNCATE` again. `PartitionLoadTest` covers that statement.

| test | without | result |
|---|---|---|
| `TruncatedTableTest` | a3a4521 and 772315b | Both detection cases fail. The third checks for a false alarm, and passes. |
| `DdlReplicationTest.renamesLocalRolesWhoseNamesTheLogUses` | 09a5fc4 | Fails with `42710`. |
| `PostgresCornerCasesTest.logsTheIndexesThatClusterChoosesForPartitions` | 50a3477 | Fails. |
| `isolation_stale_statement_after_indirect_lock.py` | 0044085 (on c02c6b9) | All four cases sell the seat twice. |
| The `EXECUTE` cases of `RowLocksTest` | 082f0b3 | They passed. `anExecuteSeesTheLocksAtHome` now runs them without the locking trigger and after a volatile result, and all five cases fail. |

The same model removed these dependencies on speed, which it found by reading. No other model has reviewed that.

| test | dependency | change |
|---|---|---|
| `copy_support.py` | A sleep of 0.5 s, and no retry after `57P03` | It waits for ten rows, and the `COPY` continues until the statements end, for at most 100 rows. |
| `RowLocksTest.theWaiterForAHolderWithDdlSeesItsCommit` | The product's limits of 1.4 and 5 s for an apply | A failed attempt of over 1.4 s is repeated, at most twice. Both cases still fail if no result is withheld, also with three attempts. |
| `find_backend_pid` | It could select the checkpointer, or read a process that has exited. | It selects only live backends. |
| `isolation_stale_statement_after_holder_abort.py` and `isolation_stale_statement_after_indirect_lock.py` | A slow `CREATE TABLE` uses another backend than the applier's. | No early apply, and a wait for both replicas |
| `isolation_lock_waiter_aborted_after_early_release.py` | A change of the home aborts the holder, which the marker does not match. | One replica. Both cases still get `40001`. |

`operator_format_ignores_running_dispatcher.py` and `durability_second_data_loss_reuses_history_id.py` still need a node's reply within the 8 s of `format`.
