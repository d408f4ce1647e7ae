# Two writers of one row or unique value got different conflict keys

Found by models that tested isolation and apply, and by one that read the code for root causes. Both writers committed.
With an immediate unique key, every replica then stopped.

| cause | fix |
|---|---|
| The hash functions of `name`, `citext` and, on PostgreSQL 15, `char(n)` disagree with their equality under a nondeterministic collation, also inside arrays, composites and ranges. | A scalar of a built-in text type is hashed as `text`. Any other type with a collation is hashed only if that is known to be deterministic. Otherwise all its values have one key. |
| `CASE x WHEN`, `NULLIF`, `IS DISTINCT FROM` and row comparisons are printed without the schema of their operator, so the key of an index on `citext` was computed with the operator of `text`. | The printed SQL is used only if every operator outside `pg_catalog` has infix syntax. Otherwise the key ignores the predicate and the expressions. |
| On PostgreSQL 18, `VALIDATE CONSTRAINT` of a `NOT NULL` can make a unique index the row identity without blocking writers. | A change of the identity invalidates older writesets of the table. |
| An update between two different values with one hash, such as `ARRAY[1::int8]` and `ARRAY[4294967296]`, took no key. Found by the model that wrote this fix. | A hashed key is lossy, so every change of a constrained column takes it. |
| A foreign key compares under the collation of the parent's column, but its key used that of the parent's index. | If those differ and the first is nondeterministic, the key comes from the row that the check has locked. |

A model that retested this found that the collations inside composites and ranges were never read, so that all their
values with `char(n)`, `name` or `citext` had one key. The catalog now has them.

Giving all values of `text` with a nondeterministic collation one key was not built: every two insertions of a
case-insensitive e-mail address would conflict.

**Cost (reasoned).** The keys of the first two rows have false conflicts. At home, a transaction with a hashed key
takes one more round trip at `COMMIT`. No stored format changes.

**Test.** `KeyEqualityTest` tries similar values of 14 types in 9 containers, with two collations for the text types.
Before the fix, 12 of the 28 cases that run on PostgreSQL 15 failed.
