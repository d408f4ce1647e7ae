# The embedded engine ran side effects for omitted rows

Found by a model that compared SQL results with PostgreSQL's.

**Symptom.** With `ORDER BY ... LIMIT 1`, `pg_notify`, `set_config` and `nextval` ran for every row, in the table's order.

**Cause.** H2 evaluates a select list before `HAVING`, the sort and the limit, and can skip it for the rows before
`OFFSET`. PostgreSQL does the opposite in each case.

**Fix.** `SideEffectRule` allows these calls where both orders agree, and gives `0A000` otherwise. The hint names the
form that works: the clause in a subquery in `FROM`. Postponing the calls was not built, because H2 has no step after its sort.

**Tests.** `sql_embedded_side_effects_precede_limit.py`, and `effect_rows` in `postgres-analysis.txt`.
