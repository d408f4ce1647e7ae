# The embedded engine compared `char` with a list of `text` values as `text`

Found by a model that tested the drivers.

**Symptom.** With the `char(3)` value `'a'` and the `text` parameters `'a '` and `'b '`, `c IN ($1, $2)` was false. In PostgreSQL it is true.

**Cause.** PostgreSQL converts the values of a list to the column's type, and resolves each pair of `BETWEEN`, `CASE` or a row by itself.
`TypeResolver` chose `text` for all operands if one had it. It also took a `varchar` from `VALUES` or `UNION` for `text`.

**Fix.** These forms get `0A000`, like the other mixtures for which H2 would need a type for each pair.

**Cost.** They are refused also for values without trailing spaces.

**Test.** `OperationsTest.refusesAListInWhichPostgresComparesTextAsChar`.

**Retest.** Another model found two more forms, which get `0A000` too: an untyped parameter as a subquery's result, and a value that is no `char`
against a list of `char` and other types.
