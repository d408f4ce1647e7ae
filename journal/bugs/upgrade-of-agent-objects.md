# No replica started on data of format 3

Two regressions that were never released.

1. Found by a model that tested the isolation fixes. `CREATE OR REPLACE VIEW` failed with `42P16`, because the column
   `usename` had another collation. It now keeps the default one.
2. Found by `scripts/test-upgrade`. `pg_dump` printed a `REVOKE` for 44 of the agent's functions, whose privileges had changed
   since they joined the extension that hides them. `hide_objects` now adds such a function again.

## Cause

No test started on the SQL objects of an older release: `StoredFormatTest` rebuilds its PostgreSQL replica from the log.

## Cost and test

One catalog query for each start. `SchemaUpgradeTest` installs the script of each released format, starts on it, and requires the
definitions and privileges of a new database. It was seen to fail without the second fix. The first was shown by a real upgrade.
