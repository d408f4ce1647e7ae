# A completed cancel request cancelled the next statement

Found by a model that tested the import. A driver waits until the server closes the cancel connection, and its next
statement still got 57014.

**Cause.** `Handshake` closed that connection before the session's event loop, or another dispatcher, had the request.

**Fix.** The connection closes after the delivery. A forwarded request is confirmed through the replica, or times out
after 3 s. No attempt failed.

**Cost** (reasoned, not measured). `ForwardCancel` and `Cancel` have a request id and a reply.

**Tests.** `clients_completed_cancel_hits_next_statement.py`.
