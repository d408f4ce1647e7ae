# A suspended lock waiter used the wrong `lock_timeout`

Found by a model that tested lock waits.

| | |
|---|---|
| Symptom | While half of the pool waited for locks, a `lock_timeout` from `set_config` or a routine's `SET` clause never expired, one that `set_config` had cleared gave `55P03`, and no handler could catch that error. |
| Cause | The dispatcher applied the session's value to a [suspended waiter](lock-waiters-exhaust-home.md), and each turn restarted the backend's timer. |
| Fix | `LockTimeoutUse` finds the transactions whose code changes the timeout or can catch its error. The dispatcher applies no `lock_timeout` to them, and the oldest keep their backends, up to a quarter of the pool. |
| Not built | If none of them were suspended, the callers of one routine could use all connections again. |
| Not fixed | The timer of a further such waiter starts only when it gets one of those backends: `guards_further_waiter_has_no_lock_timeout.py`, an expected failure. A handler or a `SET` in dynamic SQL is missed if its text is a parameter. |
| Cost (reasoned) | Two comparisons for each token of an analyzed text. |
| Test | `guards_suspended_waiter_uses_session_lock_timeout.py` |
