# A backend is reused only when it is proven idle

**Problem.** A client sent a bad row to `COPY FROM STDIN` and disconnected. Another session then got that error, with the row's
data, or no reply at all.

**Cause.** The pool took "no request is unanswered" for idle. The segment that starts a `COPY` has no Sync, because the server
ignores Sync while it copies. After the error, the router had skipped all requests, and the last ReadyForQuery was that of the
previous transaction, with the status `I`. So the backend was lent inside a failed segment.

| option | verdict |
|---|---|
| Send a Sync after each failed `COPY` | Fixes one trigger. The next caller that omits a Sync repeats the bug. Not built. |
| Close the backend of every aborted transaction | Hedged and speculative attempts are aborted routinely, and each would cost a new backend. Not built. |
| One predicate over the connection's state | Chosen. |

`PooledBackend.isProvenIdle` requires that ReadyForQuery with `I` is the last reply, that no request is open, that no byte is
unsent or unread, and that no cancel signal is in flight. `continueRelease` takes one step towards that at a time: a Sync, the end
of cancellation, or `ROLLBACK`. It closes a backend that has sent a reply without a request, whose cancel signal has failed, or
that does not answer the Sync in time. The pool checks the predicate again when it lends. A backend that has run DDL and user code
is closed too ([compiled routines](bugs/routine-compiled-in-rolled-back-schema.md)).

## Errors that waited for the client's next message

| case | options | choice |
|---|---|---|
| Parse, Bind or Execute without Sync or Flush | Running the batch as soon as the input is empty would split a statement from a Sync in the next packet, and such a statement cannot be retried. | The batch runs after 200 ms without input. Only a session that is left with a pending batch has a timer. |
| An error between two runs of a `COPY` | Polling from the dispatcher would restart the idle timer of the session's fences. | The agent sends `CopyPending`, and the dispatcher answers with a run without data. Cancel requests and lock calls use it too. |

## Messages before Terminate

PostgreSQL runs what it has received, and notices a closed socket only when it reads or writes. The dispatcher dropped its unread
input. It now continues without output if a Terminate is queued behind work that can commit, for up to 16 MB of output. A
disconnection without Terminate still aborts at once, so that a crashed client's locks are free.

**Tests.** `test_disconnects.py` cuts 16 scripts at every step, at both isolation levels, while two clients check each reply. Before
the fix, one of those clients got no reply for 60 s. `test_message_sequences.py` compares replies with a plain server, and
`BackendIsolationTest.discardsTheErrorOfAnAbandonedCopy` forces the order of the error and the abort. With only the predicate
reverted, that test gets the other session's 22P02, but `test_disconnects.py` passed (one run): `CopyPending` usually ends the segment first.
