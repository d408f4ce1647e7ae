# The time of the test suite

## Problem

`.ci/run` took 975 s on 32 cores, and its limit is 900 s. Maven's reactor made every stage wait for
the one before: the unit tests of a module's dependencies, the system tests, the release archive's
tests, and the PostgreSQL 18 pass.

## Options

| option | result |
|---|---|
| Build once, then run three Maven processes on those classes | Chosen. Without `mvn install`, Maven resolves a sibling module only if its `compile` phase ran in the same process, so the profile `prebuilt` keeps that phase and makes it write nothing. |
| Slowest classes first | Surefire's `balanced` order needs a statistics file, which a fresh clone lacks. The alphabetical order puts the short application tests last, which has most of the effect. |
| A class data sharing archive for the nodes | Starting a cluster of seven nodes and the command costs about 27 s of CPU. An archive saved about 15% of it and took 12 s to build. Not used. The guess was 40%. |
| No bytecode verification | No measurable gain. |

## Tests that depended on the machine's speed

Runs at about five runnable threads per core found these. None was a wrong answer of the cluster.

| test | cause | change |
|---|---|---|
| A follower with a full delivery queue | It won a spurious election while its delivery was paused. | Its vote requests are blocked. |
| The history checker's own tests | Two seconds of load held no conflict. | `--min-transactions`. |
| The demo | Its fixed rate overloaded the cluster, so the run was invalid. | A closed loop. |
| A commit without a quorum | The leader stepped down first, so the commit got 57P03 instead of 08007. | That outcome is checked too, and the fault is repeated. |
