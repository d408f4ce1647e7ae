# Prefetching, and replicas whose data exceeds their memory

**Problem.** An apply connection waits for each disk read in turn. With 5.4 GB of data and 1.8 GB of
cache, a fifth of the transactions failed at 60,000 per second. A prototype had gained five times by
reading the pages of the next batch on 16 other connections.

All figures come from a shared 32-core machine with a load average of 36 to 120, so rates vary widely
and no latency was usable. Its virtual disk reads a page in about 150 µs.

## Result

One replica catches up 67,500 on-sale writesets, most of them made with `--open-holds 3000`.
PostgreSQL 18 has `debug_io_direct=data` and 256 MB of buffers for 1.2 GB (scale 1,000), and starts
cold. Three alternating runs, in writesets per second, with the start of the JVM and of prefetching:

| apply connections | without prefetching | with 16 prefetch connections |
|---|---|---|
| 1 | 5,100; 5,900; 5,200 | 14,100; 14,600; 18,500 |
| up to 6 | 18,800; 23,600; 14,700 | 20,100; 22,700; 19,000 |

Prefetching alone gains about three times. Beside six lanes its gain is within the noise here,
because the lanes already read in parallel and this disk is fast. I expect more on a slower disk and
with small batches, which get one lane. That was not measured.

## The signal

| option | verdict |
|---|---|
| Always on | It repeats every index lookup of the applier. `postgres.prefetch_threshold_us = 0` selects it. |
| The duration of batches, or the lag | A saturated CPU looks the same, and prefetching then makes it worse. Not built. |
| `read_bytes` in `/proc/PID/io` | Exact, but only on Linux and for a server of the same user. Not built. |
| The mean time of all reads of the server | One scan of cached pages hides the applier's waits. Not built. |
| **`track_io_timing` in the applier's and the prefetcher's sessions only** | Chosen. `pg_stat_database` then holds their read time alone. |

The read time includes copies from the page cache, so it must exceed 10 µs per changed row, and 5% of
the elapsed time. Since the prefetcher's own reads count, success does not turn it off. It came on 0.4
to 2.3 s after the first batch. With 48 MB of buffers for 269 MB in the page cache it stayed off.
While it is off, a writeset costs one queue entry, and the server one query per second.

The signal misses a replica whose clients wait for the disk while its applier does not. A single
replica is one: it has executed each update itself, so the pages are cached when it applies them.

## The queries

- They take arrays of the key columns, of built-in types. The applier's array of the row type would
  run domain constraints, and read every column.
- An insertion searches `key > x AND key <= x` in each B-tree. That reaches the leaf behind the last
  duplicate and fetches no row, which `key = x` would do for a non-unique index.
- An update searches the other indexes only if the stored row differs in an indexed column.
- A schema change waits for the running queries. A table lock is not enough: a backend that is delayed
  before its lock could resolve the name to a new view, and run its functions as the superuser.
- Not prefetched: writesets above 1 MB, tables with clients' expressions or text images, partial
  indexes, other index types, index columns from the first one with an expression, an enum or another
  type of a client, and TOAST.

The first measurement had 48 MB of buffers for 269 MB and no page cache, and gained only from 1,500 to
2,400 per second. The likely causes are that the lookahead of 8,000 versions is about as large as such
a cache, and that every eviction was a direct write. With 160 MB there was no difference at all, since
few reads remained. Each of these was one run.

With `postgres.prefetch_threshold_us = 0`, the history checker found no anomaly in 32,000 transactions
on three replicas, beside DDL and `TRUNCATE`, terminated prefetch backends and a killed replica.

## Other limits

- **The background writer** cleaned at most 500 pages per second. On a plain server with 128 MB of
  buffers and 8,000 random row updates per second, backends wrote 39,100 and 39,000 pages in 6 s, and
  it wrote 3,500. With `bgwriter_delay = 50ms` and `bgwriter_lru_maxpages = 1000`, backends wrote
  none in both runs.
- **Read groups** run their members' disk reads in turn. While the signal is on, a group starts at 4
  members instead of 32, and three times `postgres.active_connections` may run. Both follow from
  reasoning; their gain could not be measured on this machine. The groups' timeout of 100 ms stays,
  since it now allows 25 ms for each member.
- **Kernel readahead** was 8 MB. Reading Zipf-distributed sections from a cold table file took 320 MB
  from the disk for 129 MB of pages, and exactly 129 MB with `POSIX_FADV_RANDOM`. Two adjacent pages
  are enough to trigger it. Stock PostgreSQL has no such option, so it is a setting of the device.
- **`shared_buffers` and checkpoints** keep their defaults, because many replicas can share a machine
  and its disk. They were not measured.

## The benchmark

- `--open-holds` delays holds and orders in a queue. A larger random pool would still sometimes give
  out the newest hold.
- Copying the first event's seats with `INSERT ... SELECT` loaded 800,000 rows in 5.5 s, where
  statements of 1,000 rows took 11.5 s for 880,000. Scale 1,000 loads into two replicas in 72 s.
- A profile of the driver showed no Java method above 3 samples, so it is unchanged. See
  [load-driver.md](load-driver.md) for its time in the kernel.

## A false signal on busy machines

On four-core VMs with all data in the page cache, prefetching switched on after each restart under load:
1.8 to 2.5 million rows in 45 s. The read time is wall time, so it includes the waits for a core during a
copy from the page cache. That added CPU, routing by key and three times the connections to replicas that
lacked only CPU. The signal now also requires `pgpgin` of `/proc/vmstat` to rise. No row was prefetched in
the next runs, but those began with a fresh load and not with a restart, so only a unit test shows the fix.
