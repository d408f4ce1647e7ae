# A second `bench` dropped the application's tables

Found by a model that tested the operator's tools.

**Symptom.** After one run of `bench on-sale`, the application created its own `orders`. The next run dropped it, and exited with 0.

**Cause.** The check was skipped whenever the marker table `bench_load` existed, which outlives the other tables. Without the marker,
the check looked for a row, so it passed an empty table and one whose rows row security hides.

**Fix.** Each existing table must be accompanied by the marker, and have exactly the benchmark's columns. A table with those very columns
still counts as the benchmark's.

**Rejected.** A comment or an object id as the mark: the embedded engine has neither. A schema of its own: earlier loads and the scripts use
these names.

**Cost.** None. **Test.** `test_bench_drops_application_rows.py`.
