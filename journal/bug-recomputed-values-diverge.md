# Replicas computed other values than the origin

Found by models that tested the applier. A stored generated column with `age()` or `AT TIME ZONE 'IST'` had one value
in `RETURNING` and another after the commit, or one on each replica. A new column whose stable default was NULL on the
origin got each replica's own value.

## Cause

Replicas trusted `IMMUTABLE` of built-in functions, some of which depend on settings. The origin logged the value of a
new column's default only if it was not NULL.

## Fix

The row statements compare each value that they compute with the origin's, and fail if it differs. The
[fallback](bug-row-that-no-replica-applies.md) then stores the origin's. Storing it always was rejected: that updates
`pg_attribute` in every batch, so a small write would roll back each large transaction on the same table.

The origin also names the columns without a stored default. A replica clears its own value of those that the command
has added. It must keep that of an older column, which a `VACUUM FULL` of the origin can have moved into the rows.

## Cost

Reasoned, not measured: tables with a computed column use neither `MERGE` nor `COPY` for their apply. Rows that
already differ stay so until they are updated; `verify` finds those that differ between replicas.

## Tests

`RowFallbackTest`, `DdlReplayTest.givesExistingRowsDefaultOfOrigin` and `RandomReplayTest`.
