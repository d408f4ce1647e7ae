# Valid writes around a routine's DDL get 0A000

**Found** by two models that tested the fix for a routine's lost update. Two of three cases are **open.**

**Cause.** `TriggerOrderCheck` keeps its state for the whole transaction, and does not know which table the interrupted statement writes.

| script | state |
|---|---|
| `apply_partition_trigger_refuses_second_write.py` | Fixed: only a table with a replaced row counts. |
| `apply_refresh_trigger_refuses_restored_row.py` | Expected failure. A change made the script pass, but an equivalent Java test still got 0A000 for an unknown reason, so it was not committed. |
| `apply_logged_migration_function_refused.py` | Expected failure, since the check covers new columns. That change was kept, because it prevents a lost update. |
