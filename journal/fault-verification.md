# Checking the promises under faults

**Problem.** Only certifier faults ran under the history checker, and nothing had run on separate
machines. The check was done by a model that wrote none of the system, from the list of promises.
`docs/guarantees.md` has the figures.

## Method

1. System tests for replica, dispatcher and whole-cluster faults. All passed at the first run.
2. A local script with up to four overlapping random faults, and a backup after every 512 KB of log:
   93 faults on PostgreSQL and 88 on the embedded engine, on a busy machine. No anomaly.
3. Six runs on separate machines, with 230 and 219 faults.

No run gave a wrong result or lost a commit. All four defects below were about progress or
error codes. The checker reported one of them. The others came from counting the nodes' distinct
warnings and from reading the throughput of every second, so do both after a passing run.

## What it found

**A paused PostgreSQL server cut throughput to a third.** With two replicas and 2,000 transactions
per second offered, the two seconds of a pause committed 379 to 1,703 each, with gaps of up to 269 ms.
On one machine the gaps stayed under 30 ms and I had not looked further. The agent kept sending
heartbeats, so its replica looked idle and current for tables that had not changed. As I read the
routing code, each such read then waited for a resend permit, of which there is one per 25 attempts.

| option | result |
|---|---|
| The dispatcher infers a stall from attempts without progress | Not built: a long statement looks the same. |
| The agent reports that it does not serve | Not built: open transactions would still wait 10 s for the restart. |
| The agent probes every 25 ms, and sends no heartbeat while a probe is overdue | Chosen. Dispatchers already handle a silent replica. Six pauses: at least 1,898 per second, gaps up to 65 ms. |

A false alarm under CPU load is harmless, because results also count as signs of life.

**Split votes.** One of the first two leader kills took 699 ms instead of 160. Both followers had
become candidates in one term. After a silent leader the same split would exceed a second.

- *Wrong guess:* the second follower starts its turn while the first is slow, so it should skip its
  turn after it grants a pre-vote. I wrote that and then saw that it cannot help: JRaft raises its
  term before it syncs, so a split needs both pre-votes to be in flight at once.
- *Chosen:* of two crossing pre-votes, only that of the longer log, and then of the lower id, is
  granted. With the followers' messages held for 130 ms after the leader's exit, 3 of 20 elections
  split before (534 to 622 ms), and 0 of 60 after (at most 77 ms).

**53100 from a replica's full disk.** Clients do not retry that code, although another replica was
healthy. It is now 40001, as is an I/O error. A statement whose temporary files fill the disk keeps
53100, since it would fail everywhere.

**The image of an idle server could not be read.** One warning in 181 faults said that a WAL segment
"was removed". It had never existed: `pg_switch_wal` does nothing in an empty segment. The copy
resumed after the next write, so no test had noticed. A restore point now precedes the switch.

## Wrong measurements

- Killing a dispatcher seemed to stop all commits for 261 to 673 ms, and cutting one off for 3 s. The
  load driver had moved every connection to that dispatcher in an earlier failover, and never moves
  them back. With the measured clients fixed to the other dispatcher, the gaps were under 40 ms.
- A paused follower twice gave a gap of over 400 ms. In the run whose logs I read, the leader that I
  had killed 7 s earlier was still replaying its log, so that was a second failure.
- `--start-at` starts the warm-up, which shifted my first table by three seconds.
- A certifier's resident memory rose to 1.3 GB and looked like a leak. Its live heap was 115 MB.
- Most of my flipped bits were not reported. I did not check whether they hit preallocated space or
  files that were truncated before anyone read them, so only two of the nine count as evidence.

## The gaps that those runs left

**Unreported flipped bits.** The disks of those runs are gone, so I went through the files instead.
A flip was silent in four places: preallocated space (harmless), the unsealed writeset segment (cut
and refilled without a message), a backup's manifest (deleted and fetched at the next start), and any
Raft file of a running node. The last is the dangerous one, since an idle cluster keeps those files for
ever and two latent flips would meet at the next restart of all nodes. They are now read in the
background. Repairing a Raft file from memory, by taking two snapshots, was not built: a corrupt entry
can stay in the active segment. A corrupt PostgreSQL page gave XX001 to clients for as long as the
replica ran; it now causes a rebuild.

**A full disk.** A certifier exited when its writeset log got ENOSPC. The argument was that a leader
that cannot apply is worse than an exit. But on one shared disk all certifiers exit, and reads stop.
The records now stay in memory, which gives the report of the low disk time to commit in the Raft log's
preallocated space. At 64 MB of backlog the node falls silent. A failed fsync still ends the process,
because a second fsync would succeed without the lost pages. A replica exited when it could not
record a rebuild, and started one after four failures although only space was missing. It now waits.
A whole PostgreSQL cluster on one tmpfs that was kept full for 20 s refused 527 updates with 57P03,
failed no read, lost no node, and committed again once there was space. One run.

**A leader that only its clients cannot reach.** A partition of 2 s had stopped commits for 3.1 s.

| option | result |
|---|---|
| The leader steps down when it hears no dispatcher | Not built: it does not help if one dispatcher is cut off, and an idle cluster looks the same. |
| Dispatchers ask the followers for an election | Not built: two dispatchers on different sides would move the leader back and forth. |
| Followers forward each request | Not built: every message type would need routing and its own failure cases. |
| A follower relays the whole connection | Chosen. To the leader it is a reconnection, which the protocol already handles. |

The relay replaces the direct connection only if a probe through it is answered first, so a leader
that is merely slow keeps its connections.

**One simulation for all roles.** `ClusterSimulation` found no violation in 400 seeds, nor in 200 after it covered scopes and cached results. Without the barrier, and
without conflict keys, each of 5 seeds failed. Its first version appended to 16 fixed lists, and spent
its time copying them; the keys in use now advance.

## The audit with every optimization on

The six runs above preceded scopes, the result cache, contention control and the relay, and offered
2,000 transactions per second. Another model that wrote none of the system repeated them on
`edc9fa7`. (Those runs also had 6 clock jumps, 9 full disks and flipped bits on each engine, and a
rebuild of 7.7 GB at 64 and 79 MB/s, the second killed and resumed at 38%. These were not repeated.)

| promise | what would show a violation in these rounds |
|---|---|
| Durable; versions are not reused or skipped | `lost_write`, `wrong_balance`, `wrong_final_order`, `wrong_counter`; an applier halts at a gap |
| Fresh and never stale, also from a scope or the cache | `stale_read` in both programs, and the real-time cycles of `check` |
| Isolated; constraints hold | The dependency cycles, `wrong_total`, `wrong_held_seats`, the unique and foreign-key models |
| Convergent | `incompatible_order`; `verify` after each round |
| Lazy; commits resume within 1 s | The commit gap of every second, in the rounds with single faults |
| Only documented errors; `transaction_status` is final | `unexpected_error`, `G1a`, `wrong_status` |
| Recovery needs no operator | Every node is up after the round; none exited by itself |

Partitions, packet loss and power loss hit machines. Independently, a seeded schedule hit one
process or disk of each cluster every 7 s. It replaced a certifier's disk only while all certifiers
were up, because the promise covers a minority, and otherwise killed it. Cells are PostgreSQL, embedded.

| round | certifiers | offered | also | faults | `check` commits | anomalies |
|---|---|---|---|---|---|---|
| Mixed | 3 | 12,000 | `transfers` | 75, 71 | 190,706, 230,764 | 0 |
| Single kills and pauses | 3 | 10,000 | | 14, 14 | 249,840, 259,440 | 0 |
| Mixed, with frequent backups and 13 rebuilds | 5 | 12,000 | `counter` | 81, 77 | 243,596, 213,947 | 0 |
| Single partitions and power losses | 3 | 10,000 | | 18, 18 | 220,065, 214,575 | 0 |
| Disks and packet loss | 3 | 18,000 | `transfers` | 71, 73 | 332,295, 177,259 | 0 |
| Disks | 3 | 18,000 | `counter` | 34, 34 | 113,864, 138,075 | 0 |
| On `30de7e7`: mixed | 3 | 12,000 | `transfers` | 57, 59 | 180,108, 176,241 | 0 |
| On `30de7e7`: disks, with frequent backups and 12 rebuilds | 5 | 12,000 | `counter` | 33, 32 | 106,770, 111,153 | 0 |

The cache answered about 30% of all transactions. `check` alone gets few hits, 450 in 24,000
transactions, because its keys change all the time. So `on-sale` carries most of the evidence for
cached reads, with 1.9 million freshness checks of cached and other reads.

**`verify` overloaded the healthy replicas during a rebuild.** I ran it by accident while the second
of two replicas was being copied. It reported both as not verified, and the healthy one's log showed
abandoned scans for another 90 s, where one scan takes 20 s. The rebuilding replica refused each attempt at
once. The command took that for a missed version and retried, and every attempt started a full scan
on every other replica. The daily timer would have done that to 15 replicas of 300 GB.

| option | result |
|---|---|
| A replica cancels its scan when the request's connection closes | Not built: it needs cancellation in both engines, and scans would still start every 2 s. |
| The command waits for recovering replicas, and at its timeout compares the others | Chosen. During another rebuild it verified the healthy replica, which the old build again did not. |

`AttachedServerTest` covers the report. No test counts the scans.

**Still weak.** None of these gives a wrong result.

- A certifier catches up slowly. With an old disk, one needed over 22 s for about 15,000 Raft
  entries while the load continued. In the rounds with overlapping faults, the commit gaps of 4 to 16 s
  that I traced were a second failure during such a catch-up. The cause was not isolated.
- The source of a copy keeps all of its WAL. A bulk load during a backup at 32 MB/s grew one replica to
  15.5 GB while its peer had 7.3 GB. The disk, which a certifier shared, then ran low: updates got 57P03 until
  there was space again. A limit would have to abort the backup, which is what truncates the log.
- After a dispatcher is killed, throughput needs about 5 s to return. I assume that this is the
  SCRAM and TLS handshakes of 400 to 800 connections, but did not profile it. In the last round,
  PostgreSQL's stayed near 8,000 of 12,000 for 50 s after one such kill, among other faults.
- Contended workloads are slow at a 3 ms round trip: 16 clients committed 35 to 70 transfers or 70 to
  105 increments per second, outages included.

**What the numbers do not show.** `on-sale` called every round with overlapping faults invalid as a
speed measurement, because timeouts during outages left under 18% of its transactions as updates. Its
checks ran all the same. In the fifth round, PostgreSQL's `on-sale` missed its start time and did
not run, which is why there is a sixth.

## Speculation, early snapshots, previewed commits and parallel apply

A model that wrote none of the system checked these together, against the promises in the table above.
A local PostgreSQL 15 cluster had 3 certifiers, 3 replicas and 2 dispatchers, with
`postgres.max_apply_lanes = 4` and `postgres.writesets_per_lane = 0`, so that every eligible batch used
lanes. `check --clients 24` ran beside `bench on-sale --scale 10 --rate 2500`, and `verify` followed.
Faults overlapped, on at most one certifier, one dispatcher and two replicas.

| | `e092501`, 250 s | `3f7fa82`, 220 s |
|---|---|---|
| Certifier killed; paused; wiped | 6; 3; 4 | 5; 13; 1 |
| Replica's agent or server killed; paused; wiped | 11; 11; 3 | 14; 11; 9 |
| Dispatcher killed; paused; wiped | 3; 6; 5 | 7; 2; 3 |
| **Faults** | **52** | **65** |
| Committed transactions of `check` | 102,538 | 150,319 |
| Freshness checks of `on-sale` | 18,356 | 21,648 |
| **Anomalies or differing replicas** | **0** | **0** |

The fast paths were in use. After the second round, the counters since each node's last start showed
39,471 speculations, 1,286 failed ones, 18 moves and 1,000 retried partial snapshots.

Two throwaway probes then tried combinations that `check` does not generate. Neither found a defect.

- 32 pairs of an unapplied write and a statement, on a replica whose apply was held: cascading, deferred,
  composite and self-referencing foreign keys, partial and exclusion constraints, coerced values,
  defaults, errors, `TRUNCATE` and `ALTER TABLE`. Each statement ran in autocommit, and as the first and as
  a later statement of a transaction. Results and final rows equalled those without the hold, except for a
  serial value that the probe's own warm-up had shifted.
- 471 assertions on transactions that commit at once after their last statement, with `NOTIFY`,
  savepoints, errors, `READ ONLY`, `currval`, `SET`, `AND CHAIN`, deferred constraints, and a concurrent
  write or DDL. They passed in three runs, one of them with prepared statements.

**What this does not show.** There was no partition or power loss, and few moves. The probes did not count
which statements took a fast path. The rounds say little about the promise of laziness: 36% and 16% of
`on-sale`'s transactions failed, nearly all by timeout, and the longest commit gaps were 3.9 and 3.6 s.
The first round stayed near 1,000 per second for its last 170 s. The machine was shared and oversubscribed,
and the second round served the full rate while the run queue was short, but the cause was not isolated.

## The fast paths on separate machines

16 PostgreSQL 15 replicas and 3 certifiers, with default settings and data on disks that lose unsynced writes.
`check --clients 48` ran beside `on-sale`. A fault came every 5 to 9 s, often during the last one's recovery.

| commit | replicas' cores | offered | power losses; partitions; pauses | `check` commits | longest gap | anomalies | `verify` |
|---|---|---|---|---|---|---|---|
| `3f7fa82` | 8, with lanes | 56,000 | 13; 11; 5 | 224,257 | 2.8 s | 0 | identical |
| `6104831` | 4 | 60,000 | 5; 2; 2 | 61,797 | 1.6 s | 0 | identical |

The full rate returned after every fault, so the lasting slowdown of the first local run did not recur. No power
loss fell inside an epoch, so only the system tests cover that recovery.

## The home replica, READ COMMITTED, large transactions and migrations

A model that wrote none of these checked them on a local cluster of 3 certifiers, 3 replicas and 2 dispatchers, with
PostgreSQL 15. The machine was shared, at load averages of 20 to 117. Two `check` processes ran beside `bench on-sale
--scale 4` at 400 or 800 per second: one with the default models, and one with `migrations` and `bulk`. `verify` followed.

A seeded script killed and paused nodes and servers, and started nodes with empty and old disks. It preferred the leader
and the home. Faults overlapped, on at most one certifier, one dispatcher and two replicas. A throwaway probe added what
`check` lacks, at both levels, and recorded each write's id in a table, to compare it with the client's outcome.

| new promise | what would show a violation |
|---|---|
| A lock excludes others, also across a change of the home | `shared_lock`, `lost_update`, `wrong_counter`; the probe's job that is claimed twice, and its totals of upserts and triggers |
| Each statement at READ COMMITTED is fresh and sees whole transactions | `stale_statement`, `fractured_statement`; the probe's counts of acknowledged commits |
| A commit in place equals the apply of its writeset | `verify`; the probe's invariants on each replica, after rollbacks to savepoints |
| A large transaction is atomic and durable, and keeps constraints | `partial_transaction`, `lost_write`; the probe's `COPY` against a cascading deletion, and its races for 3,000 unique values |
| A concurrent index is complete, and the same everywhere | `incomplete_index`, `duplicate_unique_value`, `wrong_schema`; the probe's comparison of the catalogs |
| A confined schema change is fresh and loses no row | The probe's insertions beside rewrites, `TRUNCATE` and swaps of their table, and its reads of new tables |
| `transaction_status` is final | `wrong_status`, `G1a`; the probe's table of ids |
| A paused node stalls nobody | Single pauses of 8 s, below |

| commit | level | also | faults | commits of `check` | of the probe | anomalies |
|---|---|---|---|---|---|---|
| `fcf7070` | Snapshot | | 13 | 45,050 | | 0 |
| `fcf7070` | READ COMMITTED | Lanes | 26 | 38,271 | 11,511 | Only of checks that assume one snapshot |
| `fcf7070` | Snapshot | Lanes | 30 | 31,951 | 7,446 | 0 |
| `af9fd98` | Snapshot | Lanes, backups | 29 | 16,986 | 5,956 | 0 |
| `a9d463d` | Snapshot | Backups | 27 | 16,344 | 5,071 | 0 |
| `a9d463d` | READ COMMITTED | Lanes; only the models that hold at that level | 31 | 10,043 | 5,206 | 8 `wrong_receipt` |
| `a9d463d` | Snapshot | The embedded engine, default models | 27 | 85,482 | | 0 |
| `973d9c1` | Snapshot | Lanes, backups, 5 rebuilds | 45 | 55,701 | 9,266 | 0 |

The replicas were identical after every round, and no node exited by itself. Each PostgreSQL round had over 14,000
commits in place, and over 300 early applies of large transactions.

**The anomalies at READ COMMITTED are those of the level.** `list-append`, `bank`, `seats` and `bulk` read and then
write without a lock, and a receipt compares two statements. One plain PostgreSQL server at that level gave all of
the same kinds in 15 s, including 11 `wrong_receipt` with the same message. No check was changed. Those checks could
hide a real defect at that level, so its evidence is the other models and the probe.

**A paused dispatcher stalled the clients of the others.** Its transactions kept their row locks at home for the whole
pause, because its kernel answered the TCP keepalives. The rounds could not show that: their clients use both
dispatchers, and so all wait anyway. A single pause with a client of the healthy dispatcher did.

| option | result |
|---|---|
| Close a silent link | Not built: it ends sessions with temporary tables, and dumps, which block no writer of a row. |
| Abort only the transactions at home | Not built: one that began on that replica before its table was homed blocks them too. |
| After 3 s of silence, abort all but `READ ONLY` transactions | Chosen. It costs one message per second on a link with open attempts. |

| paused for 8 s | another client's statement | its duration |
|---|---|---|
| The dispatcher of a lock holder | A write of that row | The whole pause before, and 3.2 s after the change |
| The dispatcher of a large commit | A write of one of its rows | 8.0 s before, and 5.1 and 5.8 s after |
| The home's agent or server | A write of a locked row | 1.0 to 1.1 s |
| The origin of a large commit | A write of one of its rows | 1.1 to 3.1 s |
| Another replica | A large update or rewrite; an index command with `CONCURRENTLY` | 0.4 to 0.9 s; 2.1 to 2.2 s |

**Still weak.** None of these gives a wrong result.

- Without a fault, writers at READ COMMITTED get 40001 beside a large update at snapshot isolation: 6 of 69 in one run.
- A `DROP TABLE` or a rewrite during a backup fails that backup. Later ones succeeded.
- With the probe, whose trigger homes all tables and which changes the schema several times per second, the median update
  of `on-sale` took 0.1 to 9 s, and up to 3.5% of its transactions failed, nearly all by timeout. One such round was
  invalid as a speed measurement. I did not separate the probe's share from the machine's.

There was no partition, power loss or PostgreSQL 18 in these rounds.

## On separate machines, with the home replica and large transactions

`fb68d73` ran on 15 four-core replicas (a sixteenth VM was lost before the start), with `on-sale` at 54,000 per second
and `check` with all eight models beside it, for 290 s. The faults were power losses of each certifier and of a replica,
three partitions, a killed and a paused home replica, and a paused replica, dispatcher and certifier. The on-sale had no
failed transaction and no anomaly. The check found none in 29,542 commits, with a longest commit gap of 1.7 s, and
the replicas were identical at version 3,418,471. The schedule was written by one of the code's authors.
