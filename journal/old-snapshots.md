# Old snapshots

The reservation stays. The prediction of long transactions was removed, because it was never measured alone, and each
event loop had to learn each report by itself. Commit bdae3d3d has it (`DurationHistory`, `LongTransactionRouting`).

An open snapshot stops PostgreSQL from pruning row versions. In a prototype of parallel apply, one
transaction that stayed open for 20 s at 40,000 updates per second raised the lag p99 from 15 ms to
1.9 s, and the read p99 from 3 to 262 ms. Routing saw only the lag, and only for a statement that
needed a version the replica lacked. So reads of unchanged scopes kept going to the slow replica.

## Design

Each heartbeat has the applied version at which the replica's oldest open transaction began. At an age
of 20,000 versions (1.7 s of the peak) the replica is *reserved*. The damage in the prototype came at
500,000 to 800,000 versions, so the traffic leaves long before it.

| question | chosen | rejected, by reasoning only |
|---|---|---|
| Unit of age | Versions | Seconds: on a quiet cluster, an idle `psql` would take a third of three replicas for nothing. |
| Other traffic | 50 ms are added to the expected wait | Exclusion: one of two replicas must still help when the other is saturated or down. |
| Bound | A quarter of the serving replicas, one of two or three, none of one. The oldest snapshots win. | Aborting the surplus: a report would fail because of another session's mistake. |
| Release | The snapshot has ended and the lag is under 250 ms | At the snapshot's end: the backlog is still there. |
| Prediction | The shorter of the last two durations, of the session and of the first statement's shape | The last one alone: a stall would make every session long at once. |

A transaction is long if it is expected to take a second, and to reach that age at the current commit
rate. So a cluster that runs only reports uses all its replicas.

## Found on the way

- **The second attempt doubled the damage.** A usually short statement that ran for minutes was resent
  after four times its usual latency, and both attempts ran to the end. After a second, one is now aborted.
- A known long statement was resent as soon as its idle replica was a few milliseconds behind. It now
  waits for up to a second of lag.
- The agent keeps an attempt that the engine has aborted until its client returns, which a forgotten
  one never does. Such an attempt has no snapshot, so the heartbeat skips it.
- The permits of hot rows meet on one replica by hash, which now skips reserved ones.

## Measured

Three PostgreSQL replicas, 1,800 `on-sale` transactions per second, a threshold of 1,000 versions, one
run. The machine was shared (load average near 190 on 32 cores), so only counts mean anything. A probe's reads:

| | replica 1 | replica 2 | replica 3 |
|---|---|---|---|
| Before | 11 | 14 | 11 |
| With a transaction open on replica 3 | 159 | 41 | 0 |
| After its rollback, with packing | 100 | 25 | 3 |

## Open

- Each event loop learns durations by itself, so a report's first run on a loop can land anywhere.
- Sessions with temporary tables, object ids or `lazyrep.replica` stay on a reserved replica.
- The snapshots of `verify` are not counted. It opens one on every replica.
