# `lastval()` returns the value of a dropped sequence (open)

Found by a model that tested clients.

**Symptom.** After `nextval` and `DROP SEQUENCE`, `lastval()` returns the drawn value. PostgreSQL 15 and 18 raise `55000`.

**Cause.** The value is a session variable, and `SequenceCalls.getLastValue` does not check that its sequence exists.

**Option, not built.** Look the sequence up in the transaction's backend at each call.

**Test.** The expected failure `sql_outcomes_differ_from_one_server.py`.
