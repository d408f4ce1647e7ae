# Autovacuum failed an online import

Found by a model that tested the import.

**Symptom.** The import gave up on `REPLICA IDENTITY FULL` after 60 s.

**Cause.** It waited 100 ms at a time for the lock, and PostgreSQL cancels an autovacuum only after `deadlock_timeout`.

**Fix.** The function sets `deadlock_timeout` to 20 ms. A vacuum against wraparound is not cancelled, as with any DDL.

**Cost (reasoned).** The table's autovacuum starts again later.

**Tests.** `suspected_autovacuum_prevents_online_import.py`.
