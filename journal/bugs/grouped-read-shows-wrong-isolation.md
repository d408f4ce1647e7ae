# SHOW reported REPEATABLE READ in a READ COMMITTED session

Found by a model that tested the clients.

**Symptom.** 989 of 1,000 executions of `SHOW TRANSACTION ISOLATION LEVEL` returned the wrong level.

**Cause.** A short read joins a read group, whose transaction has the default modes.

**Fix.** A read at READ COMMITTED or in read-only mode joins a group only if it is deterministic.

**Cost (reasoned).** In those modes, reads that use a view or a function that is not immutable run alone.

**Test.** `clients_show_reports_wrong_isolation.py`.
