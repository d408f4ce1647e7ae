# A backward step of the wall clock stalled advisory locks

Found by a model that tested histories under faults, and reproduced from the code by the one that fixed it.

| | |
|---|---|
| Symptom | After PostgreSQL's clock was set back by an hour, the waiters of a released advisory lock did not return, and one of them held it. |
| Cause | A backend polls for the agent's reply with `pg_sleep`, which returns only once the wall clock has reached its end time. Sequence calls, row lock extraction, concurrent index changes, `pg_terminate_backend` and the wait for a table's writers polled in the same way. `ClockJumpTest` uses the embedded engine. The Java timeouts and leases use the monotonic clock. |
| Fix | They call `lazyrep_sleep`, which shows its start time in `application_name`. Twice a second, `ServerMonitor` looks for sleeps that started over 1 s in the future, and cancels those that it has seen twice. The function catches that cancellation. The first deadlock search now counts polls, and the cache of `pg_blocking_pids` ignores an entry from the future. |
| Rejected | No monotonic sleep was found in stock PostgreSQL, whose timeouts use the wall clock too. A wait for a native lock needs a connection that holds it before each call. A read from a FIFO ignores cancellation. |
| Not fixed | Parallel mode forbids the function's subtransaction, and no way was found to test for that mode without an error. So `call_agent` keeps `pg_sleep` if a client's routine is neither `IMMUTABLE` nor `PARALLEL UNSAFE` and `max_parallel_workers_per_gather` is not 0. The scripts that an import runs in its source keep `pg_sleep` too. |
| Cost (reasoned) | A subtransaction per sleep, a scan of the clients' routines per call that sleeps, and two listings of the backends per second. A step delays a sleeping backend by up to about 2 s. |
| Test | `history_clock_step_stalls_advisory_lock.py`, and the expected failure `history_clock_step_stalls_beside_parallel_routine.py` |
