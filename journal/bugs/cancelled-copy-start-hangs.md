# A cancel request at the start of a COPY hung the session

Found by `InterruptedStatementsTest`, in both of its runs before the fix. The client got neither CopyInResponse nor an
error.

**Cause.** The cancellation failed one of the agent's own statements before the `COPY`. `ReplyRouter` failed the
skipped requests only at the backend's next message, and a segment that starts a `COPY` has no Sync, so none came.

**Fix.** It fails them at the error. No attempt failed.

**Cost** (reasoned, not measured). None.

**Tests.** `BackendConnectionTest.failsSkippedRequestsWithoutASync` and `InterruptedStatementsTest`.
