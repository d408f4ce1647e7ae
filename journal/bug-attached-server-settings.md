# An attached server's settings changed results

Found by a model that tested the operator's tools.

**Symptom.** With `event_triggers = off`, acknowledged DDL took effect nowhere. With `timezone_abbreviations` or
`array_nulls`, one INSERT stored different values depending on its replica.

**Cause.** The agent compared a list of names, and only when it attached.

**Fix.** Every changed parameter is refused, unless its category or name is known to change no result. That includes
custom parameters and preloaded libraries. `ReloadMonitor` repeats the check after each reload.

**Not covered.** Transactions between a reload and its check, which polls every 100 ms.

**Cost (reasoned).** One connection and ten short queries per second on an attached server.

**Tests.** `operator_attached_event_triggers_lose_commit.py`, `operator_attached_settings_change_results.py` and
`AttachedServerTest`.
