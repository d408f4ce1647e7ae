# An import refreshes materialized views itself

**Problem.** `pg_restore` refreshes in the order of `pg_depend`, which omits what a function reads. Such an import failed, or stored the
fallback value of an exception handler. `pg_restore` also turns row security off and empties the `search_path`.

**Design.** The import omits those entries. It marks the views as populated and empty, and refreshes each one with the database's
defaults. A refresh that fails, or has used a view that is still empty, is repeated in the next pass. An error is reported when a pass completes no view.

| way to find the inputs | fault |
|---|---|
| The error for an unpopulated view | A handler hides it. |
| The locks of the transaction | A handler that catches the error for an empty input releases them. |
| Locks and the transaction's scan counts | Chosen. |

**Cost (reasoned).** Views are refreshed one at a time, whatever `--jobs` is, and one with a hidden input more than once.

**Test.** `test_import_initial_refresh_ignores_function_inputs.py`.

## Other failures after a passed check

The check loads no rows, so it accepted two more sources that the import could not load.

| cause | fix |
|---|---|
| `pg_restore` has no option for its empty `search_path`, which breaks a function of a generated column, index or `CHECK` | Each routine without its own path has the database's during the load. |
| An error of a statistics expression in the final `ANALYZE` | Each table is analyzed alone, and such an error is a warning. |

**Test.** `test_import_fails_after_passed_check.py`.
