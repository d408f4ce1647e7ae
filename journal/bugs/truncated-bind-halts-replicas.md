# One truncated Bind message halted every replica

Found by a model that reviewed the design, and reproduced by one that tested locks. A client bound a plain `INSERT` with a
message that ended before its parameter did. The agent exited, the dispatcher repeated the batch on the next replica, and that
one exited too.

The dispatcher forwarded the body of a Bind unchecked. The agent parses it to add a result format for the row images, on its
event loop, where an exception halts the node.

`ExtendedProtocol` now checks the counts and lengths of each Bind, and answers `08P01`. The meaning of formats and values is still
left to the server, whose errors and their order the client then sees. The check copies nothing: it costs one step for each
parameter. `RunExecutor` also [confines a failure](../request-isolation.md) of the code that writes a run to that transaction.

The tests are `protocol/test_truncated_bind_halts_replicas.py` and `protocol/test_extreme_requests.py`.
