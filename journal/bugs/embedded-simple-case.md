# A simple CASE took the wrong branch on the embedded engine

Found by a model that compared SQL results with PostgreSQL's.

**Symptom.** `CASE true WHEN holder IS NOT NULL` matched every row in a view, a derived table or a generated column.

**Cause.** H2 prints a predicate after `WHEN` without its left operand, and then parses that text. It also compares
such texts, so `ORDER BY` took two different expressions for the same one.

**Fix.** The translator encloses a `WHEN` value with a predicate in `COALESCE(value, NULL)`, which H2 prints in full.
A definition that an earlier release has stored has lost the operand, and must be created again.

**Tests.** `sql_embedded_simple_case_takes_wrong_branch.py`, and `case_inputs` in `postgres-analysis.txt`.
