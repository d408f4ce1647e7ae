# A nested `RETURN OLD` hides a skipped deletion (open)

Found by a model that tested the fix of [skipped rows' locks](skipped-row-lock-is-not-recorded.md). Release 0.2.0 has it too.

**Symptom.** At `READ COMMITTED`, a trigger skips a deletion, which locks the row. A locker at snapshot isolation does not conflict with
it, and a ticket is sold twice.

**Cause.** `keeps_every_row` decides from the trigger's text, and ignores what follows a branch for `DELETE`, even a nested one.

**Direction.** This is the third gap in that text check. Replace it with the server's count of skipped rows or locks.

**Test.** `test_nested_delete_branch_has_no_marker.py`, an expected failure.
