# An attached server's settings changed results

Found by a model that tested the operator's tools.

**Symptom.** With `event_triggers = off`, acknowledged DDL took effect nowhere. With `timezone_abbreviations` or
`array_nulls`, one INSERT stored different values depending on its replica.

**Cause.** The agent compared a list of names, and only when it attached.

**Fix.** Every changed parameter is refused, unless its category or name is known to change no result. That includes
custom parameters and preloaded libraries. `ReloadMonitor` repeats the check after each reload.

**Second fix.** Transactions between a reload and the next poll still committed with the setting. Now each run that
has succeeded ends by reading its backend's `pg_conf_load_time()`, and its outcome waits until a check has started after
that. A query on another connection would not do, because the server signals its backends one by one.

**Not covered.** An error, or a `SHOW` before the transaction's first query, can reflect the setting until the next poll.
A setting that a second reload removes before the check starts is not seen.

**Cost (reasoned).** One connection and ten short queries per second on an attached server, and one more round
trip for each run there. Other servers are not affected.

**Tests.** `operator_attached_event_triggers_lose_commit.py`, `operator_attached_settings_change_results.py`,
`operator_attached_reload_changes_results.py` and `AttachedServerTest`.
