# Replicas computed index entries in another time zone

Found by the model that added the [fallback for rows](row-that-no-replica-applies.md). With an index on
`age(ends_at, starts_at)` and all sessions in Europe/Berlin, an index scan missed a committed row. A unique index became
invalid instead, which refused all later writes. PostgreSQL declares `age()` immutable although it depends on the
time zone, and the applier runs in UTC.

A transaction that writes a table with such an index now carries its `TimeZone` and `timezone_abbreviations` in a new
step, unless they are the applier's. Conflict keys and index entries are computed under them. That covers indexes that call
a client's function, or a built-in one on `timestamptz` other than a comparison or a range constructor.

## A routine with its own time zone

A model that tested the fix found that it read the settings at the commit. So an index scan missed the row of a function with
`SET TimeZone`. Each captured event now has the settings of its own statement. `IndexSettingsHistory` divides a table's
rows by them after netting, because a boundary between steps would depend on the order in which triggers fire.

## Cost and limits

Reasoned, not measured: writes of such a table take the general path, on the origin and in the applier, and their
writesets are not merged outside UTC. Each row that a trigger captures costs two more calls of `current_setting`. Format 4 has the new step.

A [later fix](concurrent-index-gets-keys-in-utc.md) covers concurrent builds.

The tests are `apply_time_zone_index_misses_row.py`, `apply_index_ignores_time_zone_of_routine.py`, `RowFallbackTest` and
`LargeTransactionTest`.
