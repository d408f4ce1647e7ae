# The embedded engine compared `char` with the wrong type in more forms

Found by a model that tested the clients.

**Symptom.** With a `char(3)` column `c` and the parameter `'a '`, `c IN ('a '::varchar, 'z')`, `c = (SELECT $1)` and
`$1 BETWEEN 'a ' AND c` selected other rows than in PostgreSQL.

**Cause.** `TypeResolver` listed the mixtures of types to refuse, and three earlier fixes had each extended that list.
H2 also replaces `(SELECT $1)` with `$1`, which then took the column's type instead of `text`.

**Fix.** `PaddedComparisonRule` lists the accepted forms instead: those in which PostgreSQL compares every pair as the same
type. The others get `0A000`. A `varchar` constant in a list becomes `char`.

The rule alone was not enough. About 14,000 generated conditions, compared with PostgreSQL 15, showed more causes:

| form | change |
|---|---|
| `(SELECT $1)`, `CASE $1 WHEN c`, `v = $1 AND c = $1` | The parameter is `text`. H2 overwrites that type with the column's, so `TypedOperation` restores it. |
| `c = $1 AND v = $1`, a join on `v IN (c, d)` | The `varchar` column is cast, because its index missed values with trailing spaces. |
| `c` in a list of an outer query's `text` columns; `varchar` in a list of `char` expressions or rows | `0A000` |

**A later fix.** `v IN ($1, 'z') AND c = $1`, with one untyped parameter that has a trailing space, differed too. Restoring
the parameter's type did not help, probably because H2 optimizes the comparison again. The parameter is now cast to `char`
in that comparison, so H2 has no bare parameter to retype.

**Cost.** The refusals also apply to values without trailing spaces. `id = (SELECT $1)` with an untyped parameter and an
integer column gets `42883`, as in PostgreSQL.

**Test.** `OperationsTest.comparesCharAsPostgresDoesOrRefuses`.
`sql_embedded_parameter_in_list_and_char_comparison.py` is an expected failure.
