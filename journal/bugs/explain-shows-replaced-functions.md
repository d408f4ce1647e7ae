# `EXPLAIN` shows `lazyrep_current_setting`

**Found** by a model that retested fixes. This is open, and changes no result.

**Cause.** The planner inlines the SQL bodies of [`current_setting`](routine-reads-message-level.md), `set_config` and
`pg_backend_pid`, and `EXPLAIN` prints the planned expressions. Without the inlining, the executor would call the built-in
code of `current_setting`, and a routine would again read a wrong value.

**Extent.** Definitions are stored before planning. A comparison with plain PostgreSQL 15 found no such name in a default, a view, a policy,
an SQL body, a statistics object, a partition bound, a column name or the error for an unknown setting. `pg_dump` printed none. The
compared query used the same index.

**Test.** `sql_explain_shows_replaced_functions.py`, an expected failure.
