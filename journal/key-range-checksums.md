# Checksums in key ranges

## Problem

`verify`, each base backup and each rebuild hashed all tables on one backend under one snapshot: 67 s for 5.7 GB, and so an hour for
300 GB (extrapolated). At the peak that is 43 million versions under one snapshot, on all replicas. In `import` and `restore` the same
serial scan took half of the time.

## Options

| option | result |
|---|---|
| Ranges of pages, each at its own version | Impossible. Equal replicas keep a row on different pages. |
| Buckets of a hash of the key | Not built. Each bucket scans the whole table. |
| Correct an old checksum from the log | Impossible. A writeset lacks the old image of an updated row. |
| Boundaries from one replica's statistics | Not built. It needs a further request, and stale statistics give a range of any size. |
| Ranges of 16,384 rows after a cursor | Chosen. Equal replicas find equal boundaries, so only the cursor is sent. |

A round has one version, starts work for 3 s, and abandons its ranges after 4 s. The coordinator advances past the ranges that all replicas
have finished, and stops a table at the first one that differs, because the later boundaries then differ too. A round without a finished
range divides their size by 8. A range's query has no upper bound but a `LIMIT`, and is halved after a timeout of 200 ms.

A scan through the index misses a row that the index lacks, which the former scan found. So a second phase looks up each row of each page
in the index. That needs no common version. It reads the table again, and with a key that is unrelated to the rows' order both phases read
pages at random.

`import`, `restore` and the cutover compare with a staging engine at one version, so they read whole tables, in parallel ranges of pages
under one exported snapshot. Their checksums are unchanged.

## One run

`verify` compared a table of 370 MB (2 million rows) on two replicas beside one writer, on four cores that other tests shared. It took
16 s in five rounds, of which the search for unindexed rows needed about three. The oldest snapshot in samples of one replica, every 100 ms, was 3.0 s old.

## What remains

- A large table without a primary key of listed built-in types is read under one snapshot, in parallel.
- Each round opens a connection while apply waits. Its effect on latency is not measured, and no speed was compared with the former scan.

## Tests

`KeyRangeChecksumTest` and `test_verify_names_key_range.py`. Their largest table has 15 MB.
