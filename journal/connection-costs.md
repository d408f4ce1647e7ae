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
