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

## Not built

| option | why not |
|---|---|
| Compare during the copy | It would hide the shorter of the two. But a page that the disk zeroes after its comparison and before its copy would enter the backup, and the window is hours long. |
| Hash columns instead of the row's text | 0.2 instead of 0.55 µs per row. That is a sixth of a comparison, and needs a hash for each type. |
| Load ranges of one table in parallel | The sessions would interleave their pages, and the index scan above would then confirm almost nothing. |
| Pipe large tables from `pg_dump` into the load | It would save the 16 s of the dump at 5 GB, and its disk space. This is the next step for `import`. |
| `pg_checksums` or `pg_verifybackup` instead of our page checks | The first needs a stopped server, and the second checks files against a manifest, not pages. `pg_basebackup` checks pages, but cannot resume. |
| A rate that follows the clients' latency | It needs a quiet disk and network to measure. The limit beside commits stays at 32 MB/s. |
