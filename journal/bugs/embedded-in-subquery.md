# IN with a subquery repeated rows on the embedded engine

Found by a model that compared SQL results with PostgreSQL's.

**Symptom.** An indexed `date` column `IN` a subquery of timestamps returned a row once for each timestamp of its day.

**Cause.** H2 removes the subquery's duplicates, then converts each value to the column's type and looks it up.

**Fix.** The lookup is allowed only for pairs of types whose conversion is known to keep values distinct. Otherwise the
column is hidden from H2's planner. Where H2 executes SQL text, such a comparison gets `0A000`, and works with a cast.
A view that an earlier release has stored is not checked again.

**Cost (reasoned).** Those comparisons scan the table.

**Tests.** `sql_embedded_in_subquery_duplicates_rows.py`, and `lookup_keys` in `postgres-analysis.txt`.
