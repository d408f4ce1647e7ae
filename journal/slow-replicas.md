# Replicas that are slow but alive

## Problem

[The disturbances](../docs/benchmark.md#disturbances) gave the preferred replica half of its CPU, or 20 ms of delay. Reads stayed
near the limit, because a first statement that waits for 4 ms is sent to a second replica. Updates did not: their p99 was 57 to
88 ms. Two things combined:

- A hedge covers only the first statement. The later statements of a payment stay on their replica.
- The penalty of an overtaken replica decays by an eighth with each heartbeat. So real transactions tested the replica about
  twenty times a second, and some of them were interactive.

## Options

| option | why not |
|---|---|
| A penalty that decays over seconds | One garbage collection would move the traffic to a standby for seconds. |
| The share of overtaken attempts | With half of the CPU, the attempts that reach a replica mostly run in its good half. By a rough count it is 10%, too near a healthy replica at high load. Not built. |
| The latency of attempts | It depends on the statements, and an avoided replica gives no samples. |
| Pings on every link, always | 50 round trips a second for each loop and replica, against the aim of silent lazy replicas. |
| **Pings only after a slow attempt** | Chosen. |

`SlowReplicaDetector` sends a ping when an attempt is slow, silent or held back. A round trip above twice the hedging delay,
which is at least 8 ms and follows the median latency, adds 15 ms to the replica's expected wait. That lasts for twice the round
trip, and doubles with each further slow one, up to 2 s. Pings continue every 10 ms meanwhile. From 100 ms on, the replica also
leaves the active set. A single pause of 12 ms thus costs 24 ms of avoidance, and a replica that pauses every 100 ms never returns.
Each fast ping shortens the avoidance by a sixteenth; [without that](lazy-replicas.md#what-failed), a saturated host lost all its warm replicas.

A hedge also used to refuse a candidate that had not reported the required version. A standby applies every 150 ms, so it seldom
has. It is now accepted if its lag and its backlog amount to less than half of the attempt's age. That change was on for both sides
below, and was not measured alone.

## Measurements

3 certifiers, 4 replicas, 2 dispatchers and the driver on 10 cores of a busy machine, scale 50, data in memory, before the row
cache. 5,400 transactions per second were offered, 40% of the closed loop. A switch alternated in one cluster. Each cell has the
p99 of updates in the five seconds of a fault, in ms. Without a fault they were 19, 24, 22, 14 and 12.

| fault | without pings | with pings |
|---|---|---|
| Half of the CPU | 59, 13, 60, 58, 15 | 14, 19, 17, 16, 15 |
| | 20, 60, 12, 56, 60 | 11, 9, 8, 12, 11 |
| | 57, 57, 58, 59, 12 | **49, 44**, 9, 10, 8 |
| 20 ms of delay | 12, 66, 73, 77, 88 | 11, 5, 6, 10, 7 |
| | 15, 65, 71, 71, 69 | 6, 6, 6, 10, 10 |
| | 10, 68, 69, 71, 72 | 7, 8, 7, 8, 7 |

The two bad seconds also had a read p99 of 25 and 29 ms, which no run without pings had. Their cause was not found. With delay and
without pings, the read p99 was 21 to 44 ms from the second second on, and with pings at most 5 ms.

An applier that was paused for 3 s at a time needed no change: at most 6 ms for reads and 12 ms for updates.

## A mistake

At first the avoidance only grew. On a saturated host, about one ping in 200 is slow on every replica, so none was ever released, and
the active set wandered over 16 cold replicas. The runs above, at 40% of the load, could not show that. Each fast ping now shortens the
avoidance by a sixteenth. The table is from before that change.

## Limits

A ping is answered by the agent. If only its PostgreSQL server is slow, hedging remains the only defence. The home is never
avoided for work that needs its lease.
