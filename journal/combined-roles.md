# A dispatcher in the replica's process

## Problem

A statement goes from the dispatcher to the agent, to a backend, and back. Two of these four socket hops disappear
if one process has both roles and the statement runs on its own replica.

## The prototype

Commit `f0ebc54` has it, behind `-Dlazyrep.combinedPort`, with `scripts/compare-combined-roles`. A later commit
removes it. The replica's process starts two more dispatchers. Their link to the agent passes message objects,
with no encoding, socket or flow control. One has its own event loop, and the other shares the agent's.

## Measurements

pgbench at scale 10 with `-M prepared`, on an otherwise idle 32-core machine, with one replica and 3 certifiers.
Each dispatcher has one event loop and no result cache. All three use the same agent, in alternating runs of 3 s
after a warm-up. No transaction failed, and the row count and the sum of the history were right.

| transactions per second | separate processes | one process, own loop | one process, agent's loop |
|---|---|---|---|
| `-S`, 1 client | 4,230, 3,156, 3,595 | 4,629, 4,141, 3,777 | 4,241, 4,409, 4,217 |
| `-S`, 32 clients | 37,938, 33,199, 33,653 | 36,199, 31,099, 31,620 | 28,534, 30,276, 29,890 |
| `-N`, 1 client | 398, 365, 358 | 418, 392, 370 | 411, 383, 404 |
| `-N`, 32 clients | 4,613, 4,801, 5,073 | 5,338, 4,885, 5,255 | 3,736, 3,646, 4,004 |

| median CPU of both JVMs, µs per transaction | separate processes | own loop | agent's loop |
|---|---|---|---|
| `-S`, 32 clients | 59 | 57 | 35 |
| `-N`, 32 clients | 454 | 376 | 290 |

The CPU figures include polling: each busy loop takes about a core, so they mostly count threads.

- With one client, a read gains about 40 µs of 280, and `-N` gains 7 to 11%. The runs are short, and most ranges
  overlap.
- With 32 clients and its own loop, reads lose 6% and `-N` gains 9%. So the socket and the encoding are not the limit.
- On the agent's loop, one thread does the work of both roles and is saturated. Reads lose 11%, and `-N` 22%.

One replica is the best case, because every statement is local. A machine with few cores, where loops do not poll
and a wake-up costs more, was not measured. Neither were backend connections from the dispatcher itself.

## What it would cost

These follow from the design, and were not measured.

| event | separate processes | one process |
|---|---|---|
| The replica's process is paused | The dispatcher sends the statement to another replica. | Its clients stall for the whole pause, because the code that would resend is paused too. |
| It is restarted, or fails | Sessions survive, and open transactions there move or get `40001`. | Its clients lose their connections, and commits in flight have an unknown outcome. |
| The agent's loop is busy with a large writeset | Only statements on that replica wait. | On a shared loop, all of its clients wait, also for cached reads. |
| The local replica lags, or is not the home | Nothing changes. | The statement takes the socket to another replica, and gains nothing. |

## Decision

The roles stay in separate processes. The gain is tens of microseconds per statement at best, and no clear gain in
throughput. It would give up that a paused replica costs its clients only a resend.
