# The promises of 0.2.0, checked

A model that wrote none of the product listed the promises, recorded clients under load and faults, and compared the code's assumptions with
the sources of PostgreSQL and JRaft. No recorded history violated a promise. The source check and directed tests gave three [findings](#findings).
The scripts are not part of the repository.

## Promises

| promise | source | what the record must show |
|---|---|---|
| Durable | Brief | Every acknowledged write is in the final state, once. |
| Versions are neither reused nor skipped | Brief | Only indirectly: one order for all rows, equal replicas, and a `transaction_status` that agrees with the data. |
| Fresh, never stale | Brief | Each snapshot has every commit that was acknowledged or read before it started, at either dispatcher. |
| Isolated | Brief | Commits and snapshots form no cycle. No read shows an uncommitted write, and no update is lost or merged. |
| `READ COMMITTED` | [Guarantees](../docs/guarantees.md) | The same, with one snapshot for each statement. |
| Convergent | Brief | `verify --no-rebuild` passes. From run 7 on, the checker also compares the rows of all replicas itself. |
| Lazy | Brief | Commits continue while a replica is paused. The longest gap between commits is reported, and has no limit. |
| Exclusive locks | Guarantees | No show is oversold under a row, advisory or table lock. Advisory locks do not overlap. |
| Errors tell the outcome | Guarantees | No write takes effect after an error other than 08007 or a lost connection. An unknown outcome is atomic. |
| Constraints, sequences, sessions, notifications | [SQL](../docs/sql.md) | No orphan, duplicate or reused value. Session state and notifications follow the commits. |
| Caches change no answer | [Row cache](../docs/row-cache.md) | Cached reads are part of the same history. |

## Method

Clients use psycopg2 with the simple protocol and psycopg 3 with the extended one. Each transaction appends a unique token to lists in some rows, and
records its statements, results, times and outcome. The final lists give the order of versions. The checker is not `lazyrep check`.

Two threads inject overlapping faults for 0.3 to 12 s: kill, pause, restart, an emptied or old disk, a killed agent or postmaster, and killed, paused or
cancelled backends. A proxy holds links in one or both directions, or closes them. Every cluster has three certifiers and two dispatchers.
From run 6 on, small limits force base backups and log truncation during the run.

| profile | clients and settings |
|---|---|
| fast | Snapshot isolation without locks, `postgres.sharing_threshold = 0`, and four or five replicas. A table of 2.2 MB is read through a row cache of 1 MB, unless the run has the default cache. |
| mixed | Both levels, with locks, DDL, concurrent indexes, large transactions, sequences, `LISTEN`, timeouts and temporary tables. The embedded engine runs the part that it supports. |
| locks | 80% of the list writers, lockers and sellers at `READ COMMITTED`, beside shared backends. |

A run with *hosts* gives each certifier and replica its own loopback address. That selects the code for separate machines, such as the compression of barrier rows.

### The checker can fail

| defect | result |
|---|---|
| Eight corruptions of the history of run 3 | Each is reported as its own kind. |
| `SKIP_ROW_PATCHES`, PostgreSQL 15 (run 4) | 68 violations of real-time order in 2,307 transactions |
| `SKIP_CONFLICT_KEYS`, embedded (run 5) | 212 lost writes, 411 uncommitted reads and an orphan in 2,338 transactions |

## Runs on the release candidate

These ran on 06672a8e for 130 s each, two at a time on six cores. A node then took up to 25 s to start, which limited the number of faults.
`verify` passed after each.

| run | profile | engine | transactions | at `READ COMMITTED` | unknown outcomes | faults | longest commit gap, s | violations |
|---|---|---|---|---|---|---|---|---|
| 21 | fast | 15 | 11,285 | 0 | 0 | 12 | 1.0 | 0 |
| 31 | fast, hosts, default cache | 18 | 10,374 | 0 | 0 | 9 | 1.6 | 0 |
| 24 | fast, hosts | embedded | 32,468 | 0 | 4 | 10 | 0.5 | 0 |
| 32 | mixed, hosts | 15 | 4,969 | 389 | 16 | 15 | 4.1 | 0 |
| 22 | mixed | 18 | 5,723 | 490 | 6 | 13 | 15.5 | 0 |
| 34 | mixed | embedded | 12,641 | 0 | 4 | 11 | 1.6 | 0 |
| 23 | locks, hosts | 15 | 8,080 | 1,455 | 19 | 15 | 22.7 | 0 |
| 33 | locks | 18 | 10,697 | 1,659 | 3 | 11 | 24.6 | 0 |

During the gap of run 23, two certifiers were down. During those of runs 22 and 33, all three replicas had been killed and were starting.
Runs 21 and 31 had 11,034 hits of the row cache, 21,191 statements on shared backends and 647 snapshot imports. The PostgreSQL runs 22, 31 and 33 counted statements for
`pg_stat_statements`. The embedded engine raises `READ COMMITTED` to snapshot isolation, and was checked as such.

## Runs after the last fixes

Run 41 used 114f7e98, and the others 81eeeb21. `verify` passed after each, and no outcome was unknown.

| run | profile | engine | seconds | transactions | at `READ COMMITTED` | faults | longest commit gap, s | violations |
|---|---|---|---|---|---|---|---|---|
| 41 | fast, hosts, default cache, 16 replicas, beside the on-sale | 15 | 150 | 16,804 | 0 | 15 | 2.9 | 0 |
| 42 | locks, with `READ ONLY` transactions that run dynamic SQL | 18 | 100 | 15,191 | 3,267 | 16 | 3.1 | 0 |
| 43 | fast, two replicas; each fault empties the disks of both | 15 | 60 | 3,279 | 0 | 3 | 38.7 | 0 |

In run 43, clients got 57P03 while no replica served, and no write was lost. The replicas replayed the log, so it did not test a restore from the base backup.

### Sixteen replicas

In run 41, `bench on-sale` offered 800 transactions per second on the same six cores. It committed 703 and found **no anomaly** in about 110,000 checks, of which 5,713 were for stale
reads. But it declared the run **invalid**: 18,476 transactions (14.4%) timed out, so only 17.9% changed a row, and it requires 18%. All timeouts were in the first 61 s, while the nodes were cold
and three replicas and a certifier restarted, which took over 40 s. The run was not repeated. It supports the promises about answers, and says nothing about speed. Its
`postgres.sharing_threshold` of 50 was hardly reached.

The [run on separate machines](goodput-on-separate-machines.md#disturbances) used the candidate, 16 replicas and 12 faults. I read its report, not its raw output.

| | that run |
|---|---|
| Record | 8.85 million transactions, no anomaly, and 16 identical replicas. The 1,591 failures were unknown outcomes when dispatchers were killed. |
| It supports | Durable, fresh, never stale and convergent, also through a replica's power loss and the kill of a third of the nodes. A paused replica or applier had no visible effect, which supports lazy. |
| It does not show | 70% of the goodput: 38,500 per second is 55% of the best one. Nor any latency, because its control missed the limit. It cut no link, emptied no disk and ran no history checker, so isolation rests on the benchmark's invariants. Each driver checks only its own holds. |

An earlier run there reported `wrong_final_order`. Its author traced that to a script that truncated the orders before a driver's audit, which I did not check.

### Paused replicas

| run | pause of one of the first three replicas, s | commits of list writers meanwhile | longest gap, s |
|---|---|---|---|
| 6 | 12, 6 | 1,348, 444 | 0.06, 0.35 |
| 11 | 12 | 2,111 | 0.07 |
| 23 | 4.8 | 42 | 1.1 |

Run 41 paused the first three replicas together, and its longest gap was 2.9 s.

## Runs before the candidate

Runs 1 to 6 used ee10cff4, and the others merges of commits that were about to land. All shared their cores with builds. `verify` passed after each.

| run | profile | engine | transactions | faults | violations |
|---|---|---|---|---|---|
| 1 | fast | 18 | 13,006 | 7 | 0 |
| 2 | mixed | embedded | 11,859 | 7 | 0 |
| 3 | mixed | 18 | 11,755 | 18 | 0 |
| 6 | fast | embedded | 37,072 | 26 | 0 |
| 7 | fast | 15 | 16,018 | 25 | 4 of the checker, see below |
| 8 | locks | 18 | 14,166 | 24 | 0 |
| 9 | fast, hosts, default cache | 18 | 59,244 | 23 | 0 |
| 10 | fast, hosts, default cache, beside the on-sale | 15 | 14,740 | 8 | 0 |
| 11 | Adjacent scopes and snapshot imports, hosts | 15 | 37,597 | 20 | 0 |
| 12 | mixed, hosts, 25 backups | embedded | 28,123 | 21 | 0 |
| 13 | mixed, hosts | 15 | 26,884 | 23 | 0 |

**Run 7 failed through the checker.** It had the first client that reads a row after writing it, and the checker took the transaction's own token for a part of its
snapshot. Such a read now counts as a read of the preceding version, which must fit the snapshot. The same history then passed; the run was not repeated.
A second model [reviewed that change](review-of-tests-for-0.2.0.md), and found it slightly weaker at `READ COMMITTED`. It now applies only at snapshot
isolation, and the histories from run 7 on were checked again with the same results.

| directed test | result |
|---|---|
| Merged batches on lazy replicas: 12 table shapes with key changes, swapped unique values, deferred, partial and exclusion constraints; one replica paused and one killed repeatedly | Six equal replicas and no warning, on 18 (6,816 versions) and on 15 (34,671). The largest batch had 32,000 writesets. |
| Random transactions against one PostgreSQL 18, with virtual columns, `WITHOUT OVERLAPS`, `RETURNING old`, `MERGE` and row security | 74,714 equal replies. About 5,600 statements ran on shared backends. |
| Modes, settings, `now()` and the snapshot after an import into a reserved backend, on 18 | 1,996 checks passed. |
| Loads of adjacent scopes at the limits of `smallint`, `integer` and `bigint`, and by a foreign key, on 18 | 10,800 correct reads, 10,510 of them cached |
| 21 forms of a lock in dynamic SQL, on 18 | 20 holders excluded a second session, and one got 40001, as documented. |
| Over 90 commands around `pg_monitor`, `pg_stat_statements` and the slow-query log, on 15 and 18; a backup and restore on 15 | Finding 2. A marked constant appeared neither in the view nor, on 18, in a log. |
| An import of piped tables with wildcards in names, generated and dropped columns, inheritance, partitions and no columns, on 18 | Equal to the source |

## Findings

| | trigger | effect | state |
|---|---|---|---|
| 1 | A base backup during `CREATE INDEX CONCURRENTLY ... USING gist` | A healthy replica was reported as corrupt, and rebuilt. | Fixed in 3b2baf98. The same script then stored three backups during the build. |
| 2 | `GRANT role TO pg_monitor`, or another change of a predefined role's memberships or comment | It was acknowledged and lost. Beside a temporary table, one replica committed it, and `verify` saw no difference. | Refused with 0A000 since 298df8f6. |
| 3 | A routine runs `LOCK TABLE` in a `READ ONLY` transaction. A review of the code predicted it. | The lock held on one replica only: 9 of 12 cases on 06672a8e. | The first fix, 9e1e32d9, left the three cases whose text is a literal argument. All 12 pass since 81eeeb21, as does `pg_dump --jobs`. |

Two minor ones remain. `ALTER ROLE ... SET log_min_duration_statement FROM CURRENT` gets 42704 with an internal parameter's name. A node that stops can log a
`RejectedExecutionException` for a connection that it has just accepted.

## PostgreSQL's source

The tags are `REL_15_18`, `REL_16_14`, `REL_17_10` and `REL_18_6`. Line numbers are those of 15 and 18, and 16 and 17 agree. `pg_walinspect` serves row locks, not backups.

| assumption | source | verdict |
|---|---|---|
| `pg_get_wal_records_info` has 11 columns. | `pg_walinspect.c` 330, 543 | Confirmed |
| It returns the records that end within the range, if that is flushed. | 350, 560. Version 15 refuses a future end and an empty range (308, 315); later ones shorten the range (532). | Confirmed. The caller waits for the flush and omits empty ranges. |
| A removed segment gives `undefined_file`. | `xlogutils.c` 846, 843 | Confirmed |
| The text of a lock record has the offset, the locker, the flags and the block. | `heapdesc.c` 106 (`off %u: xid %u`), 247 (`xmax: %u, off: %u`); `xlogdesc.c` 240, 262 | Confirmed. The patterns accept both forms. |
| Each row lock has a record. | `heapam.c` 5124, 5428: only for a logged table, which all are. 4559, 4854: not if the transaction already holds the lock. | Not literally true. In 12 tests that first took the lock through a foreign key or `ON CONFLICT`, the holder and a deleter never both committed. |
| `pg_waldump` omits the main fork's name, and prints truncations with their flags. | `xlogdesc.c` 309, 331; `smgrdesc.c` 39, 37 | Confirmed |
| `get_raw_page_1_9` takes an `int8`, needs a superuser, finds the relation by name, and reads through the buffers. | `rawpage.c` 49, 150, 156, 188; 52, 153, 159, 191 | Confirmed |
| `heap_page_items` has 14 columns. | `heapfuncs.c` 183 | Confirmed |
| `pg_buffercache_pages` accepts nine columns. | `pg_buffercache_pages.c` 20, 22 | Confirmed |
| `bt_index_check` accepts one argument, and then evaluates no index expression. | `verify_nbtree.c` 212, 612; 262, 545 | Confirmed |
| It needs a valid index, and reports a reachable page of zeros. | `verify_nbtree.c` 407, 3096; `verify_common.c` 184, `verify_nbtree.c` 3315; `nbtpage.c` 807, 810 | Confirmed |
| The layouts of GiST, GIN, SP-GiST, BRIN and hash pages, and the page checksum, are the same in 15 to 18. | Seven structures in `gist.h`, `ginblock.h`, `spgist_private.h`, `brin_page.h` and `hash.h`; the constants of `checksum_impl.h` | Confirmed. The offsets in `IndexLinks` match. |
| A checkpoint has written every page whose LSN is between 1 and its redo position. | `gist.h` 69, 72, and `gistbuild.c` 309, 306: a build gives its pages the LSN 1. | **Refuted:** finding 1 |

## JRaft's source

The tag is `v1.4.1`. Lines without a file are in `NodeImpl`.

| assumption | source | verdict |
|---|---|---|
| Barriers cannot use `getLastCommittedIndex`, which lags. The ballot box has the index before any follower. JRaft's read index is not used. | 3597; `FSMCallerImpl` 529; `BallotBox` 137 | Confirmed |
| A leader commits no entry of an earlier term before one of its own. | 1301, 1307; `BallotBox` 107 | Confirmed |
| The term and the vote are stored before a vote is requested or granted. | 1202, 1343, 1932 | Confirmed |
| JRaft ignores some storage errors, so the adapter must stop the node. | 1343 only logs. | Confirmed |
| A follower acknowledges an entry after its append, and only in the same term. | 1986, 2158; `LogManagerImpl` 448 | Confirmed |
| The leader's own disk is not needed for a commit, and it always counts itself as alive. | 1398, 2358; `Replicator` 1534 | Confirmed |
| A proposal of another term gets `EPERM`. Any other refusal can leave a gap. | 1426, 1443; `EBUSY` at 1414 and 1762 | Confirmed |
| `onLeaderStart` follows all earlier entries and precedes `onLeaderStop`, on one thread. | 2463, 3384; `FSMCallerImpl` 250, 407, 555 | Confirmed |
| At `onLeaderStart`, the commit index is that of the term's first entry. | 2463 does not check that the node still leads. | Not for a node that has just stepped down. A barrier also needs its stored term to be unchanged (`ClientService.answerBarrier`), so none is answered. Not reproduced. |
| JRaft's leader transfer skips the pre-vote, also when a leader shuts down. | 1351, 3422 | Confirmed. `RequestSender` refuses that request. |
| A candidate that times out starts with a pre-vote again. | 2856 | Confirmed, unless `stepDownWhenVoteTimedout` is turned off |
| A heartbeat has no data, and a probe has empty data. | `Replicator` 810 | Confirmed |
| A suffix is truncated only at a conflicting term, and in order with the appends. | `LogManagerImpl` 1084, 1093, 545 | Confirmed |
| A snapshot resets the log only if its last entry conflicts, and a stale one is not loaded. | `LogManagerImpl` 666 to 679; `FSMCallerImpl` 716 | Confirmed |
| JRaft closes a loaded snapshot's reader only at its start. | `SnapshotExecutorImpl` 262, 277; 550 and 561 are error paths. | Confirmed |
| Every configuration entry lists the same members. | 1307 repeats the current configuration, and the certifier requests no change. | Confirmed |

After 1.4.1, JRaft's commit 30fc5680 releases the node's lock if `stepDown` throws in `handleVoteTimeout` (2849). No run showed that hang.

## Not reached

- PostgreSQL 16 and 17 were read, not run.
- SIGKILL keeps the page cache, so no run can detect a missing fsync. No run had a full or hung disk, a clock jump, TLS, five certifiers or an upgrade.
- The change stream's promises, parallel apply, and the subsets of replicas for four or more dispatchers.
- 16 replicas at 70% of the goodput.
- Runs 21 to 34 and the directed tests were not repeated after the two fixes for finding 3.
- No bound on latency was checked, and the rates were far below the peak.
- The metrics do not count evictions from the row cache. Run 21 loaded 1,478 scopes through the small cache, but some of those loads followed invalidations.

## Sixteen replicas on separate machines, after the last fix

The model that measured these machines, and also wrote some of the code, ran 81eeeb21 once for 220 s at 49,000 per second, which is 70% of the best goodput.
Its 12 faults were eight partitions, a replica's power loss, a killed leader, a killed dispatcher and a paused leader.

| check | result |
|---|---|
| The on-sale, 10.8 million transactions | No anomaly; 245 unknown outcomes and 29 timeouts |
| `lazyrep check` beside it, 119,314 transactions | No anomaly. The longest commit gap was 3.2 s, while no quorum existed for 3 s. |
| `verify` | 16 identical replicas |
| Latency | **Missed.** The update p99 was 88 to 179 ms before the first fault, and the worst second of each fault had 0.2 to 9.9 s. |

## The eight runs, repeated on 2b83cc1d

Seven passed. No history violated a promise, and `verify` passed after all eight. **Run 22 failed:** four seconds after a postmaster was killed, an agent
halted with a `NullPointerException` in `AgentAttempt.awaitLease`, which `awaitDelayedAborts` had called. That bug is open, and has no test.
