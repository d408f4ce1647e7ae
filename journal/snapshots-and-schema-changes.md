# A snapshot must not outlive its locks

## Problem

One server protects an open snapshot in two ways: table locks delay DDL, and a concurrent build waits for older snapshots. Three wrong answers had one
cause: a snapshot continued without that protection.

| snapshot | what it lost | bug |
|---|---|---|
| Of an interactive transaction on a shared backend | Its locks, between statements | [Half of a migration](bugs/shared-reader-sees-half-of-migration.md) |
| The same, after its import | Its entry in the wait list of a build | [A missing row](bugs/shared-reader-misses-row-in-new-index.md) |
| Of a worker of `pg_dump --jobs` | The locks of its leader | [An empty table](bugs/parallel-dump-omits-rows.md) |

## Keep or delete the sharing of interactive transactions

The first two exist only because interactive transactions share backends, which had never been measured alone. The rule was to delete that below a gain of 10%.
The other build has `|| !first.finishes()` in `BackendSharing.createTransaction`. Both ran alternately on an otherwise idle AMD EPYC with 32 cores:

```sh
scripts/measure-on-sale postgres 16 200 "--connections 512 --open-holds 2000 --warmup 40 --duration 30" \
  "--connections 512 --open-holds 2000 --warmup 5 --duration 30 --rate 40000"
```

| | f5fc1e6d | only autocommit statements share |
|---|---|---|
| Closed loop, per second | 44,244 (void), 61,252, 65,624 | 53,583, 47,701 (void), 55,265 |
| Closed loop, µs of CPU per transaction | 513 (void), 410, 366 | 454, 506 (void), 447 |
| At 40,000 per second, µs | 464 (1.0 stolen cores), 419, 421 | 479, 462, 491 |

The hypervisor stole 2.4 and 1.3 cores from the void runs. The gain is 14% by the medians of all runs, and 11 to 22% among the valid ones. **It is kept.**

## Options for schema changes

| option | verdict |
|---|---|
| Repeat the earlier statements and compare their output | The former rule. Equal output proves nothing about other rows and columns. |
| Import all snapshots before each schema change | Exact, because the native locks then decide. But the applier would wait for clients, whose reserved backends can wait for the pool. Not built. |
| Abort if the analysis of an earlier statement is outdated | It needs no new state, but `COMMENT` and `CREATE ROLE` then aborted readers. It remains for writes, whose repetition must mean the same. |
| **Abort if the applier has locked a relation of an earlier read exclusively** | Chosen. It costs one query for each schema change. |
| **Import all snapshots before a concurrent build** | Chosen. There only the build waits, and no transaction is aborted. Sharing pauses meanwhile, which by the table above costs about 14%. |

## The generative test

`test_readers_beside_generated_migrations.py` runs 21 readers beside 24 seeded steps. The earlier differential tests skipped every schedule that blocks on
one server, and so could not find these bugs.

| build | wrong results of interactive readers | of autocommit readers |
|---|---|---|
| f5fc1e6d | 42: partitions 12, columns 12, constraints 12, indexes 6 | 1 |
| With the two fixes for shared backends | 0 | 1 |
| With all fixes | 0 | 0 |

I had added the autocommit readers as a check of shared backends and read groups. By reading, those are safe: a shared statement counts only if no schema change has
overlapped it, and a schema change waits for running read groups. The readers found [another bug](bugs/first-statement-sees-half-of-migration.md) instead, on the
ordinary path.
