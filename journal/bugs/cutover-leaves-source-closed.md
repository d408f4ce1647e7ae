# A cutover left the source closed, or ran without a request

Found by a model that tested the import.

**Symptom.** A cancelled `--cutover` closed the source later. A restart of the source left it closed. A superuser's
session stayed read-only after a timeout. The request's timeout was ignored, an early request never returned, and a
cutover succeeded without a dispatcher.

**Cause.** The request was read once, carried no timeout, and was deleted when the import started. Opening the source
was tried once, and ended no session. Only the replicas were checked.

**Fix.** A thread checks the request and the timeout while the source is closed, and both are checked before the closure
becomes permanent. The request carries its timeout, and survives the import's start. Opening is repeated until it
succeeds, and ends the superusers' sessions that began meanwhile. The cutover needs a dispatcher that is up.

**After `SIGKILL`,** the source stayed closed, because only the import reverted the closure. Now a backend of the source
runs `watch-closure.sql`, which outlives its client. It opens the source when the import's session ends, or 5 s after the
timeout. It and the step that makes the closure permanent take one row lock, so a source that has opened itself cancels
the cutover. The source stays closed if the import dies during the cutover's commit, whose outcome the source cannot
know, or if the source's server restarts and the import dies too.

**Cost (reasoned).** The import does not exit by itself while a closed source is unreachable.

**Tests.** `adoption_cancelled_cutover_closes_source.py`, `adoption_source_restart_leaves_it_closed.py`,
`adoption_reopened_source_stays_read_only.py`, `adoption_cutover_timeout_is_ignored.py`,
`adoption_early_cutover_request_hangs.py` and `suspected_cutover_succeeds_without_dispatcher.py`.
`adoption_request_ends_while_source_is_closed.py` ends the request during the closure.
`adoption_killed_cutover_leaves_source_closed.py` and `adoption_paused_cutover_leaves_source_closed.py` stop the import.
