# A withheld grant reused its old drain

Found by a model that tested locks, from a lead of the design review.

**Symptom.** The certifier withheld a table during a large transaction's upload. A writer started elsewhere after the drain had expired. When the
upload ended, `FOR UPDATE NOWAIT` returned that writer's row as free.

**Cause.** `TableGrants` marked a table as drained once, and then repeated only its request.

**Fix.** A withheld table is undrained again. Each further request follows a new drain, which overlaps the previous one. A table that nobody
waits for any more is dropped.

**Cost.** While a locker waits for the upload, the table's writers run at home, and one that can neither move nor end in 2 s gets `40001`.

**Test.** `test_late_grant_reuses_old_drain.py`.
