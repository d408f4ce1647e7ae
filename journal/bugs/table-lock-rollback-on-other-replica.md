# A routine does not wait for a table lock on another replica (open)

Found by the model that fixed [the case of one replica](stale-statement-after-lock-release.md).

| | |
|---|---|
| Symptom | A client runs `LOCK TABLE` at snapshot isolation, sells the last seat on another connection, and rolls the first back. A routine at `READ COMMITTED` on another replica locks a row of the table meanwhile, and sells the seat again. |
| Cause | The fence delays only commits. The holder's `COMMIT` would conflict with the routine, but its rollback leaves no key. A `LOCK TABLE` at `READ COMMITTED` runs at home, where the routine waits. |
| Considered, not built | Running a fenced transaction again: it misses one that commits after the release. Sending the holder home: it would wait there for writers whose commits its fence delays, and abort them after 2 s. Certifying the lock at a rollback: the writers behind a failed migration would get `40001`, and a fence still ends after 2 s of idleness. |
| Failed attempt | A prototype certified the table lock at the rollback, and the script passed. But the seat was still sold twice if the routine's message included its `COMMIT`, which proceeds once the idle holder's fence has ended. It was discarded. A fix needs a fence that never ends, and that routines await before they start. |
| Related (reasoned) | A row lock that homes no table, as that of a plain write or a `DO` block, has the same effect on a routine of another replica. |
| Test | `isolation_table_lock_rollback_on_other_replica.py`, an expected failure |
