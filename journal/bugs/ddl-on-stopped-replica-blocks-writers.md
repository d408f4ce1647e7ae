# DDL for a stopped replica blocked the writers of its table

Found by a model that checked histories under faults.

| | |
|---|---|
| Symptom | `ALTER TABLE` in a session whose `lazyrep.replica` was stopped delayed another session's `INSERT` by 5.1 s. |
| Cause | The batch took its fence before it had a replica, and held it until the start timeout. |
| Fix | The [lookup](fence-blocks-other-schemas.md) that precedes a fence goes to that replica, which replies once it has applied every commit. |
| Cost (reasoned) | None beyond that lookup. |
| Test | `history_ddl_on_stopped_replica_blocks_writers.py` |
