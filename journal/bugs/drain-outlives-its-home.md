# A drain outlived its home

Found by two models that tested locks, after a fault run had shown the crash without its cause.

**Symptom.** A request that was cancelled, or DDL with a `lock_timeout`, left a drain open, and the idle home handed over. The next home's
agent exited with a `NullPointerException`, or its lock holders got `40001` 1.9 s later.

**Cause.** The dispatcher compared each holder's replica with the sender of the drain, so a transaction under the new lease was "elsewhere".
It was aborted, or replayed on the old home. The last step of that move is a request without a lease, which the agent could not handle.

**Fix.** A drain gets the epoch of the first barrier after its arrival, and is dropped if that names another home or when a later epoch
begins. It moves and aborts nobody before that. Moves end with their epoch, the home ends its drains with its epoch, and an attempt under
the lease is never elsewhere. `Attempt.run` refuses the malformed request, and the agent fails only that attempt. See the [design](../lease-epochs.md).

**Cost.** One barrier for each drain, on each event loop.

**Tests.** `test_stale_drain_halts_new_home.py`, `test_stale_drain_aborts_lock_holder.py`.
