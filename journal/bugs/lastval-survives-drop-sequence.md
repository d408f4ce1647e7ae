# `lastval()` returned the value of a dropped sequence

Found by a model that tested clients.

**Symptom.** After `nextval` and `DROP SEQUENCE`, `lastval()` returned the drawn value. PostgreSQL 15 and 18 raise `55000`.

**Cause.** The value is a session variable, and nothing checked that its sequence exists.

**Fix.** `lazyrep_get_last_draw` looks the sequence up by its key, among the shared ones and then among all.

**Test.** `SequenceLeaseTest.droppingTheLastDrawnSequenceMakesLastvalUndefined`.
