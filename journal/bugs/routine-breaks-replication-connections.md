# One routine broke every new replication connection

Found by a model that ran real applications. After pg-boss was installed, each SQL statement on a replication connection got
`unrecognized configuration parameter "plan_generation"`. No subscription could start, and a running one stopped at its next
reconnection. Any `IMMUTABLE` routine, or one with dynamic SQL, was enough.

The engine returns a session's default settings as the variables of its first transaction. A replication login ran its privilege
check in that transaction, and the engine stores a variable for such a query unless routines can share plans. It became a default,
and each backend of the session started with it.

The report of the defaults is now a transaction of its own, before any statement, so no variable of any kind can reach them. A
field of its own for the defaults would have needed a new message version. The cost is one more transaction in a replication login.

The test is `change_stream/test_routine_breaks_replication_connections.py`.
