# A grammar and ordered updates for the embedded engine

## Problem

Independent checks found a corrupt `ON UPDATE CASCADE` and five wrong queries. Operators had an
allowlist, but syntax had none: every word passed to H2 unless it was known to be dangerous.

## Cascades

`UPDATE seats SET number = number + 1` ran its actions in key order, so the child of 1 moved to 2,
then with the children of 2 to 3, and so on.

1. **Map all keys at once.** Not built: with two foreign keys on one column it shifts a child twice.
2. **Update row by row, a row that releases a key before the row that takes it.** Chosen. Every
   order in which PostgreSQL succeeds has that property. Rows that exchange keys now get 23505, as there.

`NO ACTION` and `RESTRICT` are checked after each generation of actions. A check after each single
action would depend on the order of the constraints, which the stored schema does not keep.
3,000 random writes on 150 schemas (a chain, a self reference, a composite key, all actions) showed
no difference. The test skips a write that only PostgreSQL rejects with 23505 or 23503, because that
depends on its order of rows.

## Queries

1. **One more pattern for each finding.** Rejected: that was the cause.
2. **Rewrite sort keys to positions.** Not built: H2 parses its own text of a derived table again.
3. **A recursive-descent grammar that only accepts or refuses.** Chosen. It knows the input and output
   names of each query, and it replaced the list of refused words and ten single checks.

After H2 has optimized an operation, its type is compared with the rule's. A difference becomes a cast,
or a refusal where H2 executes its own copy.

| generated statements | differences with the grammar only | with all rules |
|---|---|---|
| type matrix, about 85,000 | 3,259 | 2, a column name, since corrected |
| random queries | 270 of 12,000 | 4 of 75,000, since corrected or refused |

About 40% of the random queries are refused, half of them because their aliases collide with columns on purpose.
`GeneratedStatementsTest` runs a seeded sample; `-Dgenerated.scale=25` runs the whole matrix.

The generators and some 400 statements written by a model found these in H2:

- `GROUP BY n + 1` matched any select item with the same default name, `?column?`.
- Outer conditions were applied before the `LIMIT` of a union.
- A subquery whose only outer column was in `FILTER` was evaluated once.
- `CASE` ignored the types of NULL constants and of eliminated branches.
- A local time in a skipped hour was converted with another offset, and views converted constants in the
  time zone of their definition.
- `IN (SELECT ... LIMIT n)` with duplicates throws on an index of several columns. The lookup is removed;
  inside a derived table, whose plan H2 builds later, the exception becomes a refusal.

## Wrong guesses

- An operation's type after optimization looked reliable. `count(1)` keeps the type of its argument.
- `NULL::varchar` looked typed. The parser folds it into a constant, which counted as an untyped literal.
- The shortest digits that parse back looked like PostgreSQL's. It excludes a decimal that is exactly
  halfway to a neighbor.

## A second comparison

About 450 further model-written statements ran on PostgreSQL 15, this build and the released one.

- Referential actions, savepoints, `COPY` and `ON CONFLICT` matched. The faults were in `ALTER TABLE`: rounding a
  parent key from `numeric(5,2)` to `numeric(5,1)` orphaned its children, because only new foreign keys were
  validated, and `DROP COLUMN` dropped referencing keys without `CASCADE`.
- `SchemaRules` judges only what a statement changes. A rule in `Catalog` would be simpler, but a stored schema
  with a `numeric` key to an integer would no longer open.
- H2 has no negative zero, so that result is refused. Refusing `current_user` was rejected, because drivers
  read it. It gets the type `name` in the row description instead.
- The grammar had lost `ceiling()` and `timestamp without time zone '...'`, which are back. It still refuses
  `BETWEEN SYMMETRIC` and a plus sign before a column, which the released build ran.
