# Parallel apply on PostgreSQL

## Problem

Every replica applied every update through one connection, which capped a cluster near 21,500 updates
per second on any hardware. A prototype on stock PostgreSQL 15 reached 83,000 per second with six
connections beside clients, against 32,000 with one. The hard part is that PostgreSQL cannot commit
several transactions at once, and readers must see only whole prefixes of the log.

## Hiding the commits

The prototype ran four lanes at 60,000 per second.

| option | read p99, ms | extra µs per read group | wrong snapshots |
|---|---|---|---|
| Nothing | 6.0 | 0 | 2,248 of 67,510 |
| A gate that waits for running reads | 7.7; 20 beside ten 20 ms reads per second | 0 | 0 |
| An exported snapshot | 6.7 | 29–33 | 0 |
| A check of weighted position rows | 5.9, with 1% retried | 9–24 | 0 |
| **That check, and a gate for new snapshots** | 6.1, with 0.2% retried | 9–24 | 0 |

The product adds three rules.

- **No check without epochs.** The agent cannot see when a backend takes its snapshot, so an unchecked
  statement excludes epochs until its reply. Only statements whose last run took under 100 ms may do that.
  One that runs long unexpectedly keeps apply serial until it ends.
- **The check may be late.** It tests the transaction's snapshot, whichever request took it. That matters,
  because the engine's own statements behind `SHOW` or `SAVEPOINT` already take one.
- **Only a first run can be repeated.** For a later one the commits wait up to 10 ms for the check's reply,
  and a failure is 40001. An unbounded wait would deadlock with a `LOCK TABLE` that waits for a lane.

## Wrong guesses

- **A large batch means a backlog.** The first version took one lane per 32 writesets of any batch. On 16
  four-core replicas at 70,000 transactions per second, which one connection can apply, the read/update p99
  rose from 39/76 to 79/142 ms. Bursts and the pacing of idle replicas make large batches too.
  `LanePolicy` now needs 100 ms of back-to-back batches of 256 writesets, and returns to one connection
  when fewer than 1.5 lanes are busy.
- **The check is cheap.** In that run, execution took 1.2–1.4 cores instead of 0.66. A custom plan for
  `version > $1` looks cheaper than the generic one, so PL/pgSQL planned it at every call. In a `pgbench`
  loop it cost 49 µs above an empty statement, and 13 µs with `force_generic_plan`. Plain SQL without the
  function cost the same 13 µs, and would need a grant on the table.
- **Read groups' test for a short statement fits.** It needs eight runs under 1 ms, which busy replicas
  often miss. Half of all transactions ran the check although no epoch existed.
- **`ANALYZE` after a bulk insertion can run in any lane.** It counts only that lane's rows. A bulk
  insertion now stays in one lane.
- **The history check finds a missing snapshot check at once.** With only the check removed, it found one
  wrong total in 1,175 reads in one run, and took 114 s in another. A reader of a busy table waits for the
  running epoch anyway, so only a delayed one is at risk. The test now removes the gate too, delays one
  commit and makes transactions queue. `ParallelApplyTest` covers the check alone, deterministically.

## Recovery

Only the last epoch can be incomplete. Recovery repeats the lane function on the same versions, so that
function is part of the stored format. It also depends on the catalog loader and on skipped versions. So
each position row holds a hash of all rows with their lanes, and a mismatch fails instead of applying a
row twice. A later build that changes the function must keep the old one, or accept a rebuild.

Images are cut at a WAL position that is read between two batches, so no backup ends inside an epoch and
`restore` needed no change. Log retention needed none either: the engine reports the epoch's base, and a
replica behind the log is rebuilt. After an accepted data loss the log can end inside the epoch, so the
agent compares the epoch's end with a barrier and with the stream's hash before it serves.

Lanes have a `lock_timeout` of 1 s, and any error before the commits repeats the batch on one connection.
A wait between lanes that the lane function misses thus costs a second, and no replica.

## Measurements

A 32-core machine that was shared, at a load average of 33–49, with 98,000 on-sale writesets at scale 20.
The runs alternated. Catch-up is a restarted replica with a cold JVM and cache, without clients, and lasts
1–2.5 s. The other rows are `scripts/measure-apply`, which does not plan ahead.

| | 1 lane | 6 lanes |
|---|---|---|
| Catch-up, thousands per second | 32, 33, 31 | 53, 78, 48 |
| The same at a load average of 80–97 | 30, 27, 23 | 58, 32, 58 |
| Batches of 2,000: thousands per second | 33, 32, 34 | 40, 63, 60 |
| Server CPU, µs per writeset | 24, 25, 24 | 38, 30, 35 |
| Batches of 300: thousands per second | 21, 24, 21 | 25, 45, 39 |
| Server CPU, µs per writeset | 37, 34, 39 | 65, 51, 58 |

Decoding and planning take 6–11 µs per writeset on one thread, which bounds a replica near 100,000 to
150,000 per second. These runs do not show whether 8 dedicated cores reach 40,000 per second at a lag p99
of 25 ms, or catch up at 80,000.

[On VMs](shorter-path-on-vms.md), lanes raised the rate of eight-core replicas and lowered that of four-core ones,
which therefore default to one lane.
