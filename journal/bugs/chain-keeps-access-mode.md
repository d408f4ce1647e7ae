# `AND CHAIN` kept an access mode that an error had undone

**Found** by a model that retested the [fix of the access mode](access-mode-differs.md). After `SET transaction_read_only = on`
and an error, the chained transaction was read-only. On plain PostgreSQL 15 and 18 it is not.

**Cause.** The dispatcher chained with the last mode. The server first rolls back all savepoints, and an error outside a savepoint
has already restored the mode from before `BEGIN`, or the one from the previous `AND CHAIN`.

**Fix.** `Transaction.isReadOnlyAfterRollback` follows these rules. It needs no round trip.

**The isolation level.** After such an error the server also forgets the level. lazyrep first kept it, so that a retry never ran at a
weaker level than the client chose. But after `BEGIN ISOLATION LEVEL READ COMMITTED`, that could be weaker than the session's default. It now follows the
server, in both directions: `chainsWithRestoredIsolationLikeOneServer` fails without that change.

**Not changed.** The embedded engine does not report restored settings at the error, as the server does.

**Test.** `ExtendedProtocolDifferentialTest.chainsWithRestoredModesLikeOneServer` and `chainsWithRestoredDefaultLikeOneServer`.
