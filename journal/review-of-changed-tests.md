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

## Failures of a run at a load average of about 130

| test | cause | change |
|---|---|---|
| `ClusterCommandTest` | A `CREATE TABLE` of over 200 ms takes three versions. | It counts the versions of inserts. `RestoreTest` and `StatusPageTest` had the same assumption. |
| `HistoryCheckTest` | 2,000 transactions contain on average fewer than two early status queries. | 25,000 for that test, and 6,000 for the others |
| `StatusPageTest` | It read a figure of the latest interval after the errors had ended. | The errors continue until all figures match. |
