# A status page that is true in an incident

An operator's trial found five ways in which the page misled. All figures here are from a shared machine.

## Conflicts

The counter was incremented where a verdict arrives, so it missed every 40001 that a replica raised: 40 on one
table were invisible beside 5 on another. It now sits where the error leaves for the client, which no path
bypasses. Conflicts that a retry hides have a counter of their own; they had been mixed in.

PostgreSQL's "could not serialize access due to concurrent update" names no table.

| source of the table | result |
|---|---|
| The engine's analysis of the statement | Rejected. It lists every table that can be reached, with the parents of foreign keys, and is unknown for routines. |
| The target in the failed statement's text, or in the error's context for a routine | Chosen. It is parsed only after a conflict. |
| For an abort by the applier, the targets of all statements | Chosen, as `a or b`. Picking the last one would be a guess. |

Wrong guess: that the version vector always supplies the schema. In the browser test on PostgreSQL, the first of
five conflicts came before any barrier had reported a commit to that table, and the page listed `seats` beside
`public.seats`. The sum now merges a bare name into the only qualified one.

## History and p99

The page computed rates from two polls, so it had no past when it was opened during an incident. Sampling the
cluster from every node all the time would cost each node a connection to every other, each second. So each
dispatcher samples only its own meters, and a report carries 60 intervals by age, which needs no common clock.
The price is that a dead dispatcher's history is gone, and the page must say so.

The latency is the sum of a transaction's waits for its batches. From first statement to commit, a client that
calls a payment service in between would set the p99. Percentiles cannot be added across dispatchers, so reports
carry bucket counts, and the page shows the bucket's bound instead of an interpolation.

## The 3 s of `status`

It took 1.5 to 1.9 s on an idle machine, almost all in class loading, in four stages of about 0.4 s that ran in
sequence: picocli, the TOML parser, Netty, and the codecs with the JCE.

| change, three runs each | seconds |
|---|---|
| None | 1.53 to 1.61 without the launcher, 1.73 to 1.91 with it |
| A class data archive | 1.15 to 1.20 without the launcher, and 4.3 s to create it |
| One compiler thread | 1.34 to 1.51 |
| The interpreter only | 2.96 to 3.55 |
| **The four stages on parallel threads** | **0.80 to 0.89 with the launcher** |

Wrong guess: that this would hold on a busy machine. At a load average of 65, in one scheduling group with a
build, and with TLS, both versions took 2 to 6 s, because the limit there is CPU time and threads save none. So
the archive was added after all. At a load average of 50:

| change, three runs each | CPU seconds | seconds |
|---|---|---|
| Parallel threads only | 2.49 to 2.73 | 1.23 to 1.61 |
| And one compiler thread | 2.17 to 2.26 | 0.88 to 1.00 |
| **And the archive** | **1.05 to 1.51** | **0.49 to 0.63** |

With a node down, the command then waits until 2 s after its start, and took 2.1 to 2.2 s. The first call after an
installation has no archive, and neither has a user who cannot write to `lib` until someone else has made it.

The timeout also ran while the command loaded its classes or had no CPU, and then blamed the nodes. A node is now
unreachable only after the command's event loop has also run 25 timer ticks since the last reply. A starved
process accumulates no ticks.
