# The durations of backups, rebuilds, imports and restores

## Problem

The targets were 1.5 times `pg_basebackup` for a base backup and a new replica, and 1.3 times the native tools for `import` and `restore`. None had been
measured since the checksums became parallel. `scripts/measure-data-size.py` does that. **All four targets are missed**; [the figures](../docs/data-size.md) are from
`/dev/shm`, where a copy costs least and a comparison therefore weighs most.

## Where the time went

One run of each query on 5 million seats, on a busy machine:

| work | µs per row |
|---|---|
| A scan of the table; of its index; of both | 0.07; 0.2; 0.4 |
| The hash of the row's text | 0.55 |
| A lookup of the row in its index, for the rows that the index lacks | 2.2 |
| MD5 of the row's text, in both databases of an import | 1.8 to 2.0 |

## Changes

| change | gain alone, at 0.5 GB |
|---|---|
| One index scan confirms the rows of 64 pages, and only the rest are looked up. It stops for a while if it confirms under a quarter. | `verify`: 7.3, 7.3 and 7.1 s before; 3.9 and 4.3 s after |
| `hashtextextended` instead of MD5, with more parallel workers. A source in another encoding or byte order keeps MD5. | The import's comparison: 7.9, 7.7 and 7.5 s before; 2.1 and 2.1 s after |
| The default rate limit applies only while transactions commit. | A base backup, less its `verify`: 19.8, 19.6 and 20.2 s before; 2.4 and 2.4 s after |
| The page checksum reads arrays, which are vectorized. | Per GB, in three alternating runs: 477, 464 and 418 ms before; 214, 203 and 232 ms after |
| Up to 7 workers for an index build. | Not isolated. The load phase took 6.5, 6.6 and 6.1 s before, and 5.3 and 7.0 s after; at 5 GB, 55 and 42 s, while the host's load fell too. |
| The checksums of the copy during its upload. | None: 3.3 and 3.4 s either way. Removed; commit d40257cb has it. |

An earlier run at 5 GB, without the last two kept changes and on a busier host, took 144 s for `import`, 32 for `verify`, 37 for a base backup and 40 for a new replica.

The index scan confirms that the index returns a row, but no longer that a descent from the root finds each one.

## Column hashes and piped tables

Each change was switched on alone, in three alternating runs. The `verify` figures are the CPU seconds of both servers at 0.4 GB, and those of `import` are wall seconds at 0.5 GB.

| change | without | with |
|---|---|---|
| Key ranges hash each column, instead of the row's text | 20.6, 18.8, 18.6 | 16.8, 16.4, 17.9 |
| The search for unindexed rows compares two counts before it builds a hash table | The same runs | 17.5, 18.2, 17.9 |
| `import` pipes large tables into `COPY FREEZE` | 28.2, 25.1, 25.3 | 21.7, 20.7, 23.1 |
| `import` summarizes the source during the load | The same runs | 24.3, 24.8, 23.0 |

The first two changed no wall time measurably: 3.6 to 4.2 s in all nine runs, and 4.9 to 5.6 s in nine earlier ones at 0.5 GB. Four runs at 4 GB are void,
because builds shared their cores: 29 and 42 s without, 33 s with the hash, 29 s with the counts.

**A wrong guess.** Single queries on 3 million seats took 0.8 instead of 3.8 s with a column hash, and 1.0 instead of 2.5 s with counts, so `verify` was expected to halve.
With the column hash a third of the workers' samples were idle. The search for the end of each range is serial, and each query covers only 16,384 rows or 64 pages. Larger ranges
and steps are the next thing to try.

`hash_record_extended` took 2.0 s for those rows. It and `hashint8extended` were rejected because they fold a `bigint` into 32 bits, and the former follows a
nondeterministic collation. The checksums of whole tables keep the row's text, because other releases compute them too.

A piped table is not locked until it is read. After a `TRUNCATE`, the snapshot and the comparison would both find it empty, so the import checks its file under the lock.
That also refuses a harmless `VACUUM FULL`. A small table that is truncated between that selection and the lock of `pg_dump` is still imported as empty, as `pg_dump --snapshot` would dump it.

| ratio to the native tools | before, at 5 GB | after, at 4 GB | target |
|---|---|---|---|
| Base backup | 5.9 | 4.8 | 1.5 |
| New replica | 6.3 | 5.1 | 1.5 |
| `import` | 1.9 | 1.8 | 1.3 |
| `restore`, whose code is unchanged | 1.4 | 2.0 | 1.3 |

The last row shows how much the host's load weighs. So does the old code at 5 GB, which took 165 s for `import` and 41 s for `verify` on the day of the later figures, and 113 and 28 s before.
Another `restore` at 4 GB had reached the copy by the replicas after 29 instead of 38 s, when its time on the cores ended.

Of the import's 85 s, 6 precede the load, 35 load and index, 13 hash the copy twice, 8 upload, and 22 copy it to the replicas and compare them.

No run had its memory capped. Files in `/dev/shm` count as memory, and the machine's memory controller was not ours to configure.

## Not built

| option | why not |
|---|---|
| Compare during the copy | It would hide the shorter of the two. But a page that the disk zeroes after its comparison and before its copy would enter the backup, and the window is hours long. |
| Load ranges of one table in parallel | The sessions would interleave their pages, and the index scan above would then confirm almost nothing. |
| `pg_checksums` or `pg_verifybackup` instead of our page checks | The first needs a stopped server, and the second checks files against a manifest, not pages. `pg_basebackup` checks pages, but cannot resume. |
| A rate that follows the clients' latency | It needs a quiet disk and network to measure. The limit beside commits stays at 32 MB/s. |
