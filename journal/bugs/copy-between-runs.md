# Calls, output and cancel requests between two runs of a COPY were dropped

Found by a model that tested the import. `\copy` into a table with a serial column never returned. A trigger's notices
were lost, and a cancel request was ignored.

**Cause.** A run with `COPY` data completes once the data is written to the backend, which goes on working. Until the
next run the dispatcher has no listener for the attempt, and the agent ignored a cancel request.

**Fix.** `AgentAttempt` keeps output and lock calls until the next run, under the usual flow control, and completes no
run of a `COPY` while a call is pending. A cancel request turns the next run into a CopyFail. No attempt failed.

The agent also [wakes the dispatcher](../idle-backends.md), so a `COPY` does not wait for its client's next message.

**Tests.** `CopyWithSequenceTest`, `clients_copy_trigger_output_dropped.py` and
`clients_cancel_of_copy_is_ignored.py`.
