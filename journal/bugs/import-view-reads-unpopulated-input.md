# An imported view read an unpopulated view through a function (partly open)

Found by a model that retested the refresh of views at a cutover. That fix first emptied the changed views. A function that caught
the resulting error stored its fallback value, and equal names in two schemas looked like a cycle.

The refresh now reads its inputs from `pg_locks`, and is repeated if one was stale, so a view can be computed twice. The tests are
`adoption_import_view_stores_fallback_value.py` and `adoption_import_equal_view_names_fail_cutover.py`. This had no further retest.

The first refresh, by `pg_restore`, still follows only `pg_depend`. No fix was attempted:
`adoption_import_initial_refresh_ignores_function_inputs.py` is an expected failure.
