# The embedded engine compared a bpchar parameter as text

Found by a model that compared SQL results with PostgreSQL's.

**Symptom.** The `varchar` value `'a '` did not equal the `bpchar` parameter `'a '`, so an `UPDATE` changed another row.

**Cause.** The parameter had H2's type for `text`, so none of the rules for `char(n)` applied to it.

**Fix.** It has H2's `CHAR` type, and a `varchar` operand of its comparison is cast to that. Where its trailing spaces
would count, as in a result column, `concat` or `LIKE`, it gets `0A000`. So does a list that mixes it with `varchar`, for
which a first version of the fix differed from PostgreSQL.

**Cost (reasoned).** Such a comparison uses no index of the `varchar` column.

**Tests.** `sql_embedded_bpchar_parameter.py`, `OperationsTest.comparesABpcharParameterAsPostgresDoes`.
