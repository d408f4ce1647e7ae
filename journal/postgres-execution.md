# Running client statements on PostgreSQL

## Problem

A transaction must cost one write to its backend and one reply, and must never commit there.

## One segment for each run

`BEGIN`, the statements, the extraction and `ROLLBACK` go out before a single Sync, so the backend
flushes once. After an error it skips the `ROLLBACK`, and the pool sends one later.

A client's Query message is converted to the extended protocol. Forwarding it would cost a flush for
each statement, and an error would not skip what follows. Parse also refuses a text with two
commands, so a disagreement between our lexer and the server's cannot hide a `COMMIT`.

A statement is prepared from its second execution. One with a literal such as `'now'` never is,
because the server evaluates that when it parses.

## Reads without BEGIN

A statement that analysis proves free of effects runs without `BEGIN` and `ROLLBACK`. "No user
function in the query tree" was my first rule, and it is not enough. User code also runs in a domain
check while a parameter or an array literal is read, in a cast that `to_json` looks up, and in index
or check expressions that the planner simplifies. For the same reason, analysis runs as the client's
role and not as the agent.

My second wrong guess was that a read which has run for 100 ms holds its locks, so that a schema
change need not wait for it. A read that waits for one table has not yet locked the next. If that one
is a view that now calls a writing function, the write commits on one replica. Now only statements
that were short last time run unwrapped, and a schema change waits for them or aborts them.

## The agent's own statements

They share a backend with clients, so a routine could `DEALLOCATE` the extraction statement and
`PREPARE` a forged one. Names therefore have a random prefix, `pg_prepared_statements` is revoked, and
the server's debug messages, which show names and parameters, are not forwarded.

## Cancellation

A backend ignores a cancel signal between statements, and a late one would hit the next client. The
signal is repeated every 20 ms through `pg_cancel_backend` on one superuser connection, which avoids
the fork of a CancelRequest. The backend gets no new message until the last such call has returned.

## Pool size

A fixed small pool starves behind idle transactions, and a large one forks hundreds of backends in a
burst. The pool grows only while fewer than 16 backends run a statement younger than 20 ms.
Interactive transactions leave a tenth of the limit to autocommit statements.
