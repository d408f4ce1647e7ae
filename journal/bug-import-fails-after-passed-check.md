# An import can fail after its check has passed (open)

Found by a model that tested the operator's tools.

**Symptom.** `import --check` exits with 0, and `import` fails while it loads the rows. The cluster stays empty. The triggers
are an unqualified name in a function of a generated column or materialized view, row security that applies to the owner
of a materialized view, and a statistics expression that fails for a row.

**Cause.** The check loads no rows. `pg_restore` uses an empty `search_path` and `row_security = off`, and an error of
the final `ANALYZE` is fatal.

**Why it is open.** No fix was tried. `pg_restore` has no option for its `search_path`, so the load would need another
mechanism, or the check would have to load all rows.

**Test.** `adoption_import_fails_after_passed_check.py`, an expected failure.
