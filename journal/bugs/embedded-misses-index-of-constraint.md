# Embedded: the index of a key constraint had no name

Found by a model that tested the guards.

**Symptom.** `to_regclass('seats_code_key')` was null, `DROP INDEX IF EXISTS` did nothing, and `CREATE UNIQUE INDEX IF NOT EXISTS` built a
second index.

**Cause.** H2 does not name a constraint's index after it. New indexes and tables also checked only their own kind for a duplicate name.

**Fix.** A primary key or unique constraint counts as an index, whose drop gets 2BP01. A new table, sequence or index checks the names of
all relations.

**Cost.** None. **Test.** `test_embedded_misses_index_of_constraint.py`.
