# A table's name put control sequences into the output of `status`

Found by a model that tested the guards.

**Symptom.** A table with a line feed and an escape character in its name added lines to `status`, once a client locked it.

**Cause.** Only the lease's statement was sanitized, at its source.

**Fix.** `status`, `verify`, `skip-version` and `restore --list` escape each line as they print it, whatever it contains. `import` still prints
the names of its source as they are.

**Cost.** None. **Test.** `test_table_name_controls_status_output.py`.
