# A restore computed index keys again in UTC

Found by a model that tested the operator's tools.

**Symptom.** In a database in Europe/Berlin, an index on `age()` or on a wrapper of `timestamptz::date` missed rows after `restore` or a
rebuild from a base backup. A unique one sold a seat twice. `verify` passed.

**Cause.** `RestoredIndexes` ran `REINDEX` in the agent's settings. So did the repair of a zeroed page, the rebuild after a change of the
collation library, and three fallbacks of the DDL replay.

**Fix.** All of them use [one file of settings](../index-settings.md). A restore keeps an index whose keys depend on the zone, unless a
scan of it returns other rows than its table has.

**Cost.** Not measured: at a restore, an index that calls a client's function has its expression evaluated at least five more times for each row.

**Test.** `test_restore_rebuilds_index_in_utc.py`, with writers in three zones and a lost index write.
