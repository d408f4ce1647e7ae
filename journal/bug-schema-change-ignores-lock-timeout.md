# A schema change with `lock_timeout` aborted an open writer

Suspected by a model that read the code, and reproduced by the one that fixed it.

| | |
|---|---|
| Symptom | `ALTER TABLE` succeeded beside an idle writer of its table, whose `COMMIT` got `40001`. One server gives the `ALTER TABLE` `55P03`. |
| Cause | The statement saw only the locks of its own replica, and aborted their holders after 2 s. |
| Fix | With a `lock_timeout`, `WriterWait` polls `pg_locks` on every replica until the writers that were open have ended, and only then takes the fences. |
| Not built | Waiting under the fence would block those writers' commits. A real lock on each replica would block its applier. |
| Not fixed | A writer that starts during the wait can still get `40001`, as can an open reader. There is no wait for a later table of a transaction that holds a fence, or for a table that gets none: `LATIN1` text with a name outside ASCII showed that. |
| Cost (reasoned) | One statement on each replica before such a schema change. |
| Test | `RowLocksTest.aSchemaChangeWithALockTimeoutAbortsNoOpenWriter` |
