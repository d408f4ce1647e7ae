# A foreign key referenced the wrong table on the embedded engine

Found by a model that tested clients.

**Symptom.** `CREATE TABLE billing.orders (id int PRIMARY KEY REFERENCES orders)` referenced itself instead of
`public.orders`. Orphans committed, and `ON DELETE CASCADE` deleted nothing. `ALTER TABLE` did the same.

**Cause.** `TableElements.readReference` took every unqualified parent with the child's name for a self-reference.

**Fix.** The parent is the first match on the search path, where the new table counts in its own schema.
The log and checkpoints hold the resulting schema, not the statement, so they replay as before. A wrong key that an
earlier release has stored stays, and must be dropped and added again.

**Test.** The cases with `billing` in `postgres-migrations.txt`.
