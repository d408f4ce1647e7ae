# The cost of connections

Throughput needed about 5 s to return after a dispatcher was killed, and 10,000 connections that are
used in turn cost 19%. Both were profiled on a shared machine with a load average of 100 to 150, so
only the ratios of CPU time mean anything. Nothing was changed.

## A reconnection storm

50 pgjdbc threads opened 800 connections per round, without TLS, and each set its isolation level.
CPU per login, in ms:

| | client | dispatcher | three replicas |
|---|---|---|---|
| A new client JVM, one round | 22 | 3.0 | not measured |
| Five later rounds | 3.4 to 5.9 | 1.4 to 2.2 | 3.4 to 4.3 |

The client's part is the largest, probably SCRAM's 4,096 iterations, which the dispatcher does not compute.
It also falls on the fewest cores: the other parts are spread over all surviving dispatchers and all
replicas. A cache of the startup parameters' results would save one of a login's replica transactions,
and nothing of the client's part, so it was not built.

## Many connections

pgjdbc prepares a statement on its fifth execution on a connection. With 10,000 connections and 12
statements, the first several hundred thousand executions therefore each send a Parse, which is most of a short run.
At 2,000 transactions per second on 64 connections, alternating, in µs of CPU per transaction:

| `prepareThreshold` | dispatchers | replicas |
|---|---|---|
| 5, the default | 469; 422 | 832; 796 |
| 0, never prepared | 501; 498 | 874; 814 |

A first pair of runs warmed the JVMs, and is omitted. This may explain part of the 19%. A run with
10,000 connections and `prepareThreshold=1`, or a long warm-up, would show how much.

## 5,000 logins beside running sessions

The scenario `surge` starts the on-sale on idle, warm nodes, while 5,000 more clients log in, set their application name and read
a row. It ran on 10 cores of a busy machine with 4 replicas and 2 dispatchers, at 40% of the closed loop.

Wrong guess: that SCRAM was the cost. The dispatcher computes no PBKDF2. In a fourth storm on the same nodes, a login cost 2.4 ms in
PostgreSQL, 1.1 in the dispatchers, 0.6 in the agents and 0.35 in the certifiers. In the first it cost 2.9, 3.2, 2.6 and 1.2 ms, since
the JVMs compile the login's paths only then. So a storm is 22 to 49 s of CPU, and all of it queued ahead of the running sessions.

`LoginQueue` starts two authenticated sessions per event loop at a time. If a start took more than twice as long as the fastest, its
turn lasts six times that excess, up to 30 ms. After 6 s of waiting the concurrency grows, so that the wait has a bound.

| alternating in one cluster | worst second's p99 of reads, ms | of updates | seconds until the last login |
|---|---|---|---|
| No queue | 3,342; 1,638 | 3,260; 1,688 | 5.8; 4.2 |
| Two at a time, and one more for each second of waiting | 248; 223 | 258; 167 | 7.3; 5.7 |
| Another cluster, with the row cache: two at a time | 487; 289 | 590; 356 | 6.3; 7.9 |
| The same with the longer turns (chosen) | 170; 122 | 217; 155 | 10.2; 9.6 |

These are two runs each, and no transaction or login failed. **No variant passes**: with the chosen one, updates had a p99 of 25 to
60 ms in most seconds of the storm. What remains:

- Accepting and authenticating are not paced. pgjdbc waits only 5 s for the answer to its TLS request, and an unauthenticated
  client must not be able to hold a turn.
- The dispatchers of a local cluster ran full collections of 83 to 118 ms as the sessions filled their initial heap.
- PostgreSQL's share probably comes from switching a backend between the settings before and after the client's `SET`, which was not profiled.
