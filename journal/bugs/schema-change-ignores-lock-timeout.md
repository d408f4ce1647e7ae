# A schema change with `lock_timeout` aborts an open writer

Suspected by a model that read the code, and reproduced by the one that tried to fix it.

| | |
|---|---|
| Symptom | `ALTER TABLE` succeeds beside an idle writer of its table, whose `COMMIT` gets `40001`. One server gives the `ALTER TABLE` `55P03`. |
| Cause | The statement sees only the locks of its own replica, and aborts their holders after 2 s. |
| Failed attempt | Commit 8e3d2d2e polled `pg_locks` on every replica until the open writers had ended, and only then took the fences. It caused [three bugs](writer-wait-regressions.md), and was undone. |
| Not built | Waiting under the fence would block those writers' commits. A real lock on each replica would block its applier. It would also wait for tables that the text only names, and no handler could catch its error. |
| Test | `isolation_schema_change_ignores_lock_timeout.py`, which is expected to fail |

**Fixed** under the lease by [trial drains](../drains.md).
