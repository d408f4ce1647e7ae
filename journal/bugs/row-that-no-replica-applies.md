# An acknowledged row stopped every replica

Found by models that tested the applier, in six forms: `age()` in a `CHECK` or a unique index outside UTC, a key
whose type is a domain over an enum, `ASSERT` in a function of a `CHECK`, a GIN key that fits only with `lz4`, and an
owner without `USAGE` on the schema of its key's collation. Each replica failed at the same version and restarted
without end. The only remedy, `skip-version`, discarded the commit.

## Cause

Replicas evaluate checks and index expressions again, in another session. A fallback without them existed, but only
for tables whose expressions were predicted to be fallible. Its handlers missed `assert_failure`, and believed any
SQLSTATE that a function raised. Two forms were errors in the applier's own SQL.

## Fix

- After any error, the batch runs again in `ApplyMode.FALLBACK`, with every table in `run_as_owner`. So do the trial of
  a schema change, and a large transaction, which starts again from its first part.
- The fallback tries `lz4` and `USAGE` on the schemas that its SQL names, then disables all checks. If an index still
  rejects the rows, each index is tried alone, and only those that fail become invalid.
- A duplicate in an index of plain columns still stops the replica, because its rows then differ from the origin's.
- Key lookups cast an enum domain to its enum. A trial runs the row statements of each changed table on an empty array,
  so an unknown error of that kind refuses the DDL instead of stopping the cluster later.

`USAGE` on all schemas would have been simpler, but a function of the owner could then use it.

## Cost and limits

Reasoned, not measured: a batch that needs the fallback runs twice, and updates catalog rows. No format changes.
An index expression cannot be disabled, so replicas evaluate it [in the origin's time zone](index-in-other-time-zone.md).
An invalid index shows in `pg_index` and in the server's log, but not in `status`. If it is unique, its table's writes get
`0A000` until it is dropped or rebuilt.

## Tests

`RowFallbackTest`, `LargeTransactionTest` and `RandomReplayTest`.
