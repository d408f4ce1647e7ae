# Execution during the barrier

A read took two serial round trips behind its dispatcher: the barrier, then the replica. Between VMs
at light load that was 1.9 times one plain server, and an autocommit update 3.1 times.

## The rule

The first statement of a transaction runs on the required version of the previous barrier. Once its own
barrier has returned, the dispatcher computes the required version as it always did. The reply passes if
its snapshot has that version. Such a reply is one that an execution after the barrier could have given,
so scopes, schema changes, errors and early snapshots need no rules of their own.

| question | choice | reason |
|---|---|---|
| Submit a writeset before validation? | No | Certification sees only written rows. `UPDATE ... WHERE status = 'held'` on a stale snapshot skips rows without a conflict. The barrier has usually returned before the writeset anyway. |
| Start at arrival, or when the barrier is sent? | When it is sent | The result waits for that barrier in any case. Statements that start together share packets and read groups, as they did when a barrier released them. Starting at arrival was not built. |
| Hold streamed output and lock calls? | No: abort and run again | They carry no snapshot version, and a held stream would need its own memory accounting. |
| A long statement whose rows have changed | Abort it one round trip after the barrier | Otherwise it could run to its end twice. |
| Wait for the session's own last commit? | No | It would spare some failures, but make a session wait for tables that it doesn't read. |
| When to stop | A credit for each shape: +8 for a success, -24 for a failure, +1 for a refusal | It breaks even at one failure in four. If all fail, one statement in 25 still tries. |

## Which statements

The first version took plain reads and groupable updates, which left out every update with `now()`.
The analysis now states `isDiscardable`. Its first definition, known tables and no `nextval`, was
wrong: the test showed that an identity default is a node of its own in the query tree. A discarded
`INSERT` would have left a gap in the ids.

## Interactive transactions

The plan for these was to send the barrier's answer to the replica, which wastes no execution and takes
1.5 round trips. It was [built later](designs-measured-alone.md), and gained nothing. With [early snapshots](early-snapshots.md) the first statement needs
little more than its own scope, so the rule above passes nearly always and takes one round trip. The
other design would also make the leader, which packets already limit, answer every replica.
A shape that needs all tables, or a busy whole table, fails validation under load and stops speculating.
It keeps its two round trips, and is the only case in which the other design would gain.

## Measurements

One shared, oversubscribed machine: 3 PostgreSQL replicas, 3 certifiers, `on-sale` at scale 10 and 200
per second. A TCP proxy delayed every link between nodes, so that round trips dominate. A round trip through
it took 24 ms. One dispatcher had both settings on and one had both off, and runs alternated. The client
connected without the proxy. Medians in ms, three runs each:

| transaction | off | on |
|---|---|---|
| `event_details`, from the result cache | 26, 30, 25 | 31, 27, 28 |
| `seat_status` | 50, 58, 48 | 32, 28, 28 |
| `fan_orders` | 50, 56, 48 | 32, 27, 29 |
| `hold`, autocommit | 103, 116, 96 | 92, 80, 82 |
| `order_receipt`, interactive | 77, 84, 71 | 62, 54, 55 |
| `pay`, interactive | 156, 178, 145 | 148, 133, 135 |

The cached read takes one round trip either way, and shows the noise. With the client behind the proxy too,
`seat_status` took 75, 73 and 74 ms against 53, 48 and 48, and `hold` 129, 126 and 129 against 110, 99 and 98.

| traffic, without the proxy | speculations | failed |
|---|---|---|
| `on-sale` at 1,500 per second | 25,403 | 227 (0.9%) |
| The history check, with a paused replica, leader and dispatcher and a killed replica; no anomaly | 16,392 | 3,101 (19%) |

The cost in CPU was not measured. A read that the cache answers now looks there twice.
