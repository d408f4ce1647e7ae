# Proving at a start that no table file is truncated

## Problem

After a crash, only a B-tree said which pages a table must have. That check read one index of every table, missed tables without one,
and did not run on attached servers ([bugs/truncated-table-file.md](bugs/truncated-table-file.md)).

## Options

| option | result |
|---|---|
| Compare checksums with a peer before serving | Not built. It takes an hour at 300 GB (extrapolated), and a single replica has no peer. |
| Rebuild whenever no proof exists | Not built. An attached server would need its operator after every restart. |
| Count each table's rows in the apply | Not built. It adds a write to every commit path, and the check reads all tables. |
| Store the file sizes after each checkpoint | Not built. A power loss undoes an extension, and recovery extends a truncated file with zeros again. A concurrent extension leaves valid pages of zeros, so those prove nothing. |
| Store which pages are initialized after each checkpoint, and retain the WAL from there | Chosen. |

## Why it is exact

1. A page on disk with an LSN has its WAL flushed, so it exists after any recovery, unless a later record truncates or drops its table.
2. A page that the inventory lacks was first written after its checkpoint. Either recovery restores it, or a later checkpoint
   has completed and the WAL before the start of recovery names it. A slot retains that WAL, and `pg_waldump` lists its pages.
3. A truncation removes the end of a file, and whatever extends it again has a later LSN. So the last page with an older
   LSN proves all pages before it.

The check therefore reads the changed pages at the end of each file. It reads WAL only after a missed checkpoint, or to excuse a
missing page by a `VACUUM`. An attached server always has a missed checkpoint after its restart, because the agent sees it too late.

Apart from the WAL for a [damaged page](bugs/uncompared-backup-makes-damage-permanent.md), the recorder reads only files, so it takes no lock that a client or the applier could meet.

## Cost (reasoned)

One bit for each page, or 5 MB at 300 GB, written after each checkpoint. One header read for each new page. The WAL of one more
checkpoint. After a rebuild or an upgrade, one background read of every page. Until that ends, the inventory has the last 256 pages of each file.

## Not covered

A file that shrinks while its server runs. A start whose inventory is corrupt, or whose WAL an operator has replaced, logs that it checks nothing.

## Tests

`TruncatedTableTest`, `test_unindexed_table_truncated_after_crash.py` and `test_attached_table_file_truncated.py`.
