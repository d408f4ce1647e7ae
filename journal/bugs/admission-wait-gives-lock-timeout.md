# A wait for admission at home gave `55P03`

Found by a model that tested the core. The fix for [waiters that used all connections](lock-waiters-exhaust-home.md) introduced it.

| | |
|---|---|
| Symptom | With 100 sessions and a `lock_timeout` of 300 ms, 182 of 310 transactions on different rows got `55P03`. |
| Cause | The dispatcher applied `lock_timeout` to every wait in `HomeAdmission`, which also holds transactions that conflict with no lock. |
| Fix | When that time has passed, the dispatcher has the attempt admitted, and its backend decides. The timeout of a suspended waiter counts from its suspension. |
| Cost (reasoned) | A real wait can last for the timeout once in the queue, and up to twice more afterwards. Sessions with a short `lock_timeout` overtake others. |
| Test | `guards_admission_wait_gives_lock_timeout.py`, `HomeAdmissionTest.admitsOutOfOrderOnceAndOnlyWithAConnection`, `guards_k18_lock_waiters_exhaust_home.py` |
