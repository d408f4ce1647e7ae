# A cursor over a locking function always got 40001

Found by a model that tested the [rule against replays of lock holders](replay-releases-explicit-lock.md). At `READ COMMITTED` that rule had caused it.

**Symptom.** `DECLARE c CURSOR FOR SELECT claim_seat(); FETCH c` failed for a lone client, once any routine of the database had dynamic SQL.

**Cause.** A `FETCH` can run any code, so `DynamicLockCheck` took the function's lock for an unplanned one. A replay under a lease of all tables had hidden that.

**Fix.** A `FETCH` is not checked if the code of every statement that can have opened a cursor has shown its locks. That costs nothing.

At `READ COMMITTED`, the session's retry of a lock holder whose footprint has missed a table leases all tables.

**Open.** The `FETCH` is still checked if other user code of the transaction can have opened a cursor. It then fails once at `READ COMMITTED`, and at
snapshot isolation at each retry, as in 0.2.0.

**Test.** `test_cursor_over_locking_function_fails.py`.
