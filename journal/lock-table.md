# A lock table at the certifier leader

## Problem

Row locks must hold across replicas. The [home replica](home-replica.md) sends all writers of a contended table to
one replica, whose CPU then bounds them. The alternative keeps the locks in the leader's memory, and lets writers
run anywhere. It was built far enough to measure it.

## The prototype

Commit `01f284d` has it, behind `-Dlazyrep.lockTable=true`, and `5d3c5c3` has the final
`scripts/compare-lock-table`. A later commit removes both.

1. Nothing is homed. Each statement of an interactive transaction returns a preview of its writeset.
2. The dispatcher holds the result, and claims the preview's new exclusive keys at the leader, which logs nothing.
3. If a key is held or is newer than the snapshot, the attempt rolls back and waits in the key's FIFO queue. After
   the grant it replays on a snapshot with the key's last version.
4. The leader releases a session's keys when it applies its verdict.

It supports snapshot isolation only. It has no shared keys, leases, deadlock detection, `NOWAIT` or `SKIP LOCKED`.

## Measurements

pgbench with 32 clients, `-M prepared --max-tries 100`, on an otherwise idle 32-core machine, with 3 replicas, 3
certifiers and one dispatcher per cluster. The baseline is `3ee5b3b`. The lock table ran with
`dispatcher.contention_control = false`. The variants alternate after a warm-up. Each cell is transactions per
second. Series 1 has runs of 6 s with `-j 4`, and series 2, on another instance, runs of 4 s with `-j 32`.

| workload | series | home | lock table | home, READ COMMITTED |
|---|---|---|---|---|
| TPC-B, scale 10 | 1 | 1,886, 1,927, 1,892 | 2,143, 2,187, 2,191 | 2,472, 2,530, 2,619 |
| | 2 | 1,384, 1,603, 1,367 | 1,668, 1,804, 1,754 | 2,130, 2,104, 2,163 |
| TPC-B, scale 1 | 1 | 338, 330, 305 | no result, 243, 264 | 313, 325, 345 |
| | 2 | 285, 281, 246 | no result, 238, 235 | 232, 256, 352 |
| `-N`, scale 10 | 1 | 6,916, 6,673, 7,094 | 6,679, 6,789, 6,777 | 4,414, 4,753, 4,827 |
| | 2 | 6,956, 7,358, 7,074 | 6,750, 7,071, 6,765 | 4,066, 4,162, 4,318 |

The `-N` runs at READ COMMITTED followed the others, because they home the table.

No finished run had a failed transaction. The balances equalled the sum of the history, and the replicas were
identical. The history had one row per reported commit, except for the lock table at scale 1: the run without a
result was killed after a timeout and reported no count.

| replays per commit | home | lock table |
|---|---|---|
| TPC-B, scale 10 | 1.0 | 1.2 |
| TPC-B, scale 1 | 1.1 | 1.9 |

- **Ten hot rows:** the lock table wins at snapshot isolation, by 16 and 27% in the medians. The cause was not
  isolated. It may be that its statements and replays spread over three agents.
- **One hot row:** it loses by 15 to 23%. Each hand-off includes an apply and a replay, and most transactions
  replay twice.
- **No contention:** the claim's round trip costs 2 to 4% on one machine. Between machines, each writing statement
  would pay a network round trip. That was not measured.

## What went wrong

- The first run at scale 1 hung in both series. A trace of a repetition on new tables showed claims of two or
  three keys at once, and a cycle among them. Some statements had given no preview, so their keys were claimed
  later and in hash order. So a lock table needs deadlock detection even for a client that locks in a fixed order.
- I first blamed that hang on another one, which the baseline had with `-j 4`. pgbench prepares synchronously, a
  Parse started a replay, and the replay waited for a lock of a client on the same thread. Series 2 avoids that
  with a thread per client, and still hung. A Parse now starts no replay (`fddb9dad`).

## Decision

The home replica stays. The lock table's only win is on moderate contention at snapshot isolation, and the home at
READ COMMITTED is 15 to 21% faster than it there. It would tax every uncontended interactive write. It also needs
its own deadlock detection, leases, `SKIP LOCKED` and recheck, and keys for statements without a preview. PostgreSQL
provides the lock behavior at home.

Not measured: a lock table at READ COMMITTED, which would repeat one statement instead of the transaction, and a
load that saturates the home's CPU. The `-N` figures suggest that the lock table could win there: READ COMMITTED
at home reaches about 60 to 70% of the rate of writers that spread.
