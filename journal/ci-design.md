# The test runner

Status: in use. The duration of a whole run under this design has not been measured on an idle machine.

## Problem

Four of five CI runs failed, each for one intermittent test, and a run took 2,016 to 2,130 s on 32 cores. Three Maven
suites ran at once, and then 16 Python clusters. Every JVM sized itself for 32 cores and could busy-poll, while the
product's timeouts of 1 s applied. The kept end of the log often lacked the failure's message.

## Design

| decision | reason |
|---|---|
| One queue, longest task first | No phase waits for its slowest test, and the linters leave the critical path. |
| Each task has its own cores | One test's load cannot cause another's timeouts, and the JVMs see their real share. |
| 2 cores for a Python module, 4 for a Java system test, 8 with the on-sale | See the measurements. |
| Each task runs below a subreaper | Nodes detach from their parents. The worker adopts them, sums their CPU time and kills what remains. |
| One Maven process for a task | It is the command that developers use. It costs up to 9 s of CPU time, which JUnit's console launcher would save. |
| A test class without a report fails the run | The division into tasks cannot silently drop a class. |
| Test clusters set 4 event loops and 8 apply workers | These are the defaults on 32 cores. On 4 cores, parallel apply would be off. |

Busy polling needs 16 cores, so no system test uses it any more.

## Measurements

All are from a 32-core VM that seven other jobs shared, with load averages of 10 to 150 and up to 58% steal time.
They are single runs, good for proportions only.

`cluster up` and `down` of one certifier, two PostgreSQL replicas and two dispatchers, with `-XX:TieredStopAtLevel=1`:

| variant | CPU time | decision |
|---|---|---|
| Nothing cached, two cores | 24.3 s, of which the two commands take about 4 s; `up` takes 14 s | |
| A class archive, two cores | 22.5 s and 24.7 s, while the load rose | Inconclusive |
| A class archive, four cores, the five JVMs only | 17.7 s against 23.4 s | Used. Writing it took 64 s under that load. |
| A cached `initdb` | It takes 0.8 s for each replica, and a copy 0.1 s | Not built: 6%, and no test would start a new server |

That start was more than half of the median Python test. 27 tests that need only SQL therefore share two clusters, and
take 220 s of CPU time together. Tests of open bugs, and those whose trigger needs an unused backend, role or catalog,
keep their own clusters.

103 Python modules ran on two cores each at a load average of up to 153. Two failed, both for a mistake of their
conversion, and none for its timing.

`BackupTest` got about 1.1 cores on an overloaded set of four. Its cluster then committed 102 and 128 of the offered 400
transactions a second, and the benchmark declared the run invalid because 9% and 12% changed a row, not 18%. So that rate
needs about four cores, and tests with the on-sale get eight. Their rate and limits are unchanged.

Two attempts at a whole run, on the same VM with 50 to 58% steal time, finished 2 of 432 tasks in six minutes and 7 of 443 in eight. The
tasks then ran from two queues at once.
Under that load, these tests failed, apparently for their deadlines:

| test | evidence |
|---|---|
| `MembershipTest`, nodes added under load | The cluster did not reach the on-sale's fixed rate, and 621 transactions timed out. |
| `test_stall_follower_to_certifiers` | The stalled follower's backup took 48 s to fail, and the next one 28 s. The deadline is 90 s. |
| `SqlCasesTest`, `row_versions_have_distinct_timestamps` | Run side by side, the code before these changes missed the 60 s too, with equally many turns (355 and 353). |
| `test_group_waits_for_unrelated_lock` | Updates took up to 7.6 s, and the test asserts 6 s. |
| Three Python tests of online imports | The import took longer than their timeouts. |
| `MemoryBudgetTest` twice, `EmbeddedEngineTest` once | Statements that fill a heap got `57P03`. The cause is not traced. Both classes passed later on four cores, with less load. |

On an idle 32-core machine, a whole run of 523 tasks took 1,941 s and 28,908 s of CPU time. It showed two faults of the tests. jqwik reports
a class without its package, so six classes counted as missing. And without load no reader was queued for long enough to start inside a
parallel batch, so the injected fault of `ParallelApplyFaultTest` had no effect in 60 rounds. Sleeping clients now force that.

## Intermittent tests

| test | cause | state |
|---|---|---|
| `BackupTest`, rebuild under load | The fixed rate, as above | Eight cores |
| `BackupTest`, outvoted replica | A backup needs one witness. If the differing replica misses the 1 s deadline for offers, another confirms it, and nothing is rebuilt. Inferred from the log of one failure. | Open; it needs a stall of 1 s |
| `AgentSettingsTest` on 18 | [The index's lease expired during its commit](bugs/index-commit-outlasts-lease.md) | Fixed |
| `OnSaleTest`, pause | By reading: it waits for 50 commits, and its load ends after 8 s even if a starved cluster has made none | Eight cores |
| `ContentionTest.aLockInTheLastBatch...`, `test_group_waits_for_unrelated_lock` | Not reproduced. They have deadlines of 3 minutes and 6 s. | Own cores |

## The Python tests

307 scripts became pytest modules, by a script that folded their unused control mode to `False` and turned each result
into an assertion. A wrong guess: that every helper's result went straight to the script's result. Two tests inspected
it in a loop.

An expected failure is strict unless its marker names a race. Some still name one: most are lock bugs that the home lease
is meant to remove, or damaged disks, and nobody has forced them or shown that they are deterministic.

Most of their sleeps are the duration of a fault or the pace of a client, and stay. Replacing a sleep by a poll of
`pg_stat_activity` was tried and reverted where the state lasts only 4 s: a missed poll fails the test, whereas a short
sleep only misses the trigger once.
