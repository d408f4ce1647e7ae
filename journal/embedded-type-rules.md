# Type rules of the embedded engine

## Problem

H2 converts between almost all types, and folds constants while it parses a derived table. The
engine checked the syntax tree after optimization, when folded nodes were gone. So
`SELECT x FROM (SELECT 2.5::float8::int x) t` gave 3, and `text + 1` ran.

A generated matrix showed the size of it: 35 operands (a column of each type, literals, typed
constants) in 14 binary forms, 39 unary forms and 19 casts, at the top level and in a derived table,
plus `UNION`, `VALUES` and `UPDATE`. That is 43,095 statements, each compared with PostgreSQL 15.

| outcome | before | after |
|---|---|---|
| same result or SQLSTATE | 16,469 | 26,480 |
| invalid, but accepted | 4,641 | 1 |
| wrong value | 718 | 10, see below |
| wrong result type | 741 | 213, see below |
| valid, but an error other than 0A000 | 13 | 0 |
| invalid, with another SQLSTATE | 6,300 | 535 |
| invalid, and refused | 12,446 | 11,912 |
| valid, and refused | 1,767 | 3,944 |

Among the wrong values were `2.50 % 1` (1), `real_column = 0.1` (true) and `concat_ws(NULL, ...)`.
Some 300 statements written by a model found more: a table hid a `WITH` query of the same name,
recursive `UNION` never ended, and `n ISNULL` was read as an alias. They are in
`postgres-analysis.txt`.

## Options

1. **Check a copy of the text in which constants are made variable.** This was the first design. It
   needed a textual pattern for each operator, and knew three.
2. **Infer all types before H2 does.** Not built: it repeats H2's name resolution and result types.
3. **Wrap each operation in a node that optimizes the operands, runs a rule and then vanishes.**
   Chosen. It costs nothing at execution, and an operation without a rule is refused. A derived table
   or `WITH` query is parsed again from its original text, so that the rules see it unfolded. H2 still
   executes its own copy, so a rule that would change something there refuses.

## Wrong guesses

- `VALUES` in `FROM` looked like any derived table. H2 evaluates it in the constructor if all items
  are constant, and otherwise drops its text. One `COALESCE(x)` and `OFFSET 0` prevent both.
- `equals` on H2's tables compares ids, and every derived table has the id 0.

## What remained

A computed `varchar` was described as `text`, and a constant NULL that H2 folded lost its type.
PostgreSQL prints the `real` nearest to 9e9 as `8.999999e+09` and Java as `9e+09`.
`embedded-grammar.md` continues from there.
