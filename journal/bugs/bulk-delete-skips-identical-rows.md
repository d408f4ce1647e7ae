# The early apply of a large DELETE skipped identical rows

Found by a model that tested migrations.

**Symptom.** At `READ COMMITTED`, a large transaction deleted some identical rows of a table without a key, while buyers took
others. All commits were acknowledged, and every replica but the home kept 1 to 19 rows too many.

**Cause.** Two premises were unchecked. On an idle cluster the origin logged the rows before it locked the keys, because
certifying them later would abort the transaction after a conflict. Under the lease they are not certified, so the buyers committed
during the early apply. That runs at `READ COMMITTED`, where `DELETE ... WHERE ctid = ANY (...)` skips a row that another commit has
changed, and nothing compared the row count.

**Fix.** The keys always precede the rows. Every apply statement that goes to a ctid compares its row count in the same statement:
deletions by key and by image, and updates without `MERGE`, which already raised an error for a missing row. After a mismatch, the
early apply starts again.

**Rejected.** Keeping the old order outside the lease: it is a second path whose premise lives in another module. Comparing
the command tag in the agent: the applier sends `COMMIT` in the same round trip, so the error must come from the server.

**Cost.** On an idle cluster the keys no longer overlap the apply. An insertion of a million rows took 4.2, 4.7 and 4.5 s before, and
5.2, 5.2 and 4.7 s after, in one cluster each on a busy machine.

**Tests.** `test_bulk_delete_skips_identical_rows.py`, and `test_early_apply_checks_row_counts.py`, which forces the race for each statement.
