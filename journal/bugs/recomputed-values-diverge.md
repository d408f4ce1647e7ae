# Replicas computed other values than the origin

Found by models that tested the applier. A stored generated column with `age()` or `AT TIME ZONE 'IST'` had one value
in `RETURNING` and another after the commit, or one on each replica. A new column whose stable default was NULL on the
origin got each replica's own value.

## Cause

Replicas trusted `IMMUTABLE` of built-in functions, some of which depend on settings. The origin logged the value of a
new column's default only if it was not NULL.

## Fix

The row statements compare each value that they compute with the origin's, and fail if it differs. The
[fallback](row-that-no-replica-applies.md) then stores the origin's. Storing it always was rejected: that updates
`pg_attribute` in every batch, so a small write would roll back each large transaction on the same table.

The origin also names the columns without a stored default. A replica clears its own value of those that the command
has added. It must keep that of an older column, which a `VACUUM FULL` of the origin can have moved into the rows.

A model that retested the fix found that an older log could no longer be replayed: its deletion from a table without a
key had the value that replicas had computed then. Computed values now only decide between otherwise identical rows.

A log of c1b740d with such a value in a primary key still stopped every replica, as a model that checked compatibility
reproduced. An insertion there has the origin's value, and later images have the replica's. Format 4 therefore logs rows
under a new tag. For the old one, replicas keep the values that they compute, like those that applied it before the upgrade.

The first attempt still merged old steps in the fallback, which took the two keys of one row for two rows. One connection
now applies each step alone, which is slower. A row that c1b740d committed in place kept the origin's value at home, so a
lookup that fails uses the key's other columns. The replay never restores that value.

Those columns were ambiguous for a key that is only generated: a model wrote such a backup with c1b740d, and `restore` failed with
`21000`. The lookup now first compares the inputs of the key's expression too, which can cost a scan per row.

An update has only a new image. If it has changed an input but not the origin's key, and the other columns are ambiguous, the replay
computes the key of each candidate in every time zone (`find_row_in_any_time_zone`). The origin's zone is among them, so a single match is the
right row. That costs one scan for each zone, only where the replay stopped before. Looking up the recomputed key was not built, because that can be
another row's. If two rows match, the log does not say which one changed, and the replay stops with `21000`. An upgraded cluster therefore
[takes a base backup](../old-logs.md).

## Cost

Reasoned, not measured: tables with a computed column use neither `MERGE` nor `COPY` for their apply. Rows that
already differ stay so until they are updated; `verify` finds those that differ between replicas.

## Tests

`RowFallbackTest`, `DdlReplayTest.givesExistingRowsDefaultOfOrigin` and `RandomReplayTest`.
