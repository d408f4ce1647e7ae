# Draining the home voided its row locks

Found by a model that tested the operator's tools.

| | |
|---|---|
| Symptom | 0.7 s after SIGTERM, lock holders got `40001`, and another session had updated a locked row. |
| Cause | A draining replica reported that it did not serve, which `HomeTracker` took for a failure. |
| Fix | Its heartbeat keeps the home until no transaction is open there. `HomeHandover` creates that moment by pausing new transactions for up to 500 ms, and repeats this after the ones that outlasted the pause have ended. |
| Cost (reasoned) | Writers of homed tables wait during these pauses. Overlapping long transactions keep the home until the drain timeout, which aborts those that are then open. |
| Test | `HomeAdmissionTest.aHandoverPausesAdmissionOnlyBrieflyUntilNoTransactionIsOpen`, `operator_replica_drain_aborts_lock_holders.py` |
