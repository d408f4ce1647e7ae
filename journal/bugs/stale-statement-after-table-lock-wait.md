# An autocommit write missed the commit of the table lock that it had waited for

Found by a model that tested the core. c1b740d has it too.

| | |
|---|---|
| Symptom | At `READ COMMITTED`, an `INSERT ... WHERE NOT EXISTS` waited for `LOCK TABLE`, and then sold the seat that the holder had reserved. A `DELETE` missed the holder's row. |
| Cause | The first attempt of such a statement ran at snapshot isolation, where PostgreSQL takes the snapshot before the table locks. No conflict key covered the read. |
| Fix | That shortcut is taken only away from the home, where no `LOCK TABLE` at `READ COMMITTED` runs. A statement that needs the home, or whose session is fixed to a replica, runs at its real level. |
| Cost (reasoned) | Those statements have the finish of `READ COMMITTED` also without a conflict. |
| Test | `ReadCommittedTest.autocommitWriteSeesTheCommitOfTheTableLockThatItWaitedFor` |
