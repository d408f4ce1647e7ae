# CREATE INDEX CONCURRENTLY hung on an advisory lock

Found by a model. The trial on an empty table copy evaluates a constant predicate before the check for side effects,
and nothing answers agent calls on that connection. `IndexPlanner` now marks its transaction, in which `call_agent`
raises `0A000`. The test is `sql_concurrent_index_lock_call_hangs.py`.
