# A new connection to PostgreSQL failed with "cannot connect to ...: null"

Seen by a model that fixed [concurrent migrations](parallel-migrations-collide-in-object-ids.md). Another reproduced it with a fake server.

**Symptom.** The agent closed one connection and opened another, which failed at once. The client got `40001`.

**Cause.** One poll returns events for two sockets. The callback of the first closes the second and connects, and the new socket reuses
that file descriptor. It gets the old socket's end of input, and is closed before it connects.

**Fix.** `Connector` creates each socket in a task of its own, which runs after the events of the poll. Only `EarlyApplier` did so before.

**Cost (reasoned).** One task for each new connection.

**Not examined.** The connections between nodes, and those that a node accepts.

**Test.** `ConnectorTest.ignoresPendingEventOfReusedFileDescriptor` gets that message without the fix.
