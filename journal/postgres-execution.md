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
that were short last time run unwrapped. A schema change waits for them, and has those that take too
long run again inside a transaction block.

## Sharing a backend among reads

`perf` on the client backends under `on-sale` showed a flat profile, with 24% in the kernel, more than
one context switch for each transaction, and a CPU migration in a third of them. A backend sleeps
after every read and wakes with cold caches. So short plain reads of sessions with equal settings now
join a backend that is already running such reads, up to 16 deep. The version with one backend for
each read is commit c64c24b.

The path is optimistic, which keeps cancellation, flow control and errors out of it. After an error, a
notice, a result above 64 KB or 50 ms without progress, the reads run again as ordinary transactions.
A cancelled read only leaves the pipeline.

Both builds ran at the same time on one very busy machine (load average 80 to 140 on 32 cores), each
with 3 replicas at scale 10 and 128 connections. The absolute figures are several times those of an
idle machine, so only compare within a row. CPU µs for each transaction:

| run | backends, before | after | agents, before | after | committed/s, before | after |
|---|---|---|---|---|---|---|
| `on-sale`, closed loop | 371 | 281 | 141 | 128 | 9,204 | 9,375 |
| `on-sale`, closed loop | 294 | 260 | 123 | 123 | 6,709 | 7,020 |
| `browse`, closed loop | 176 | 136 | 86 | 89 | 10,564 | 12,138 |

Two more rounds are left out, because their CPU samples ended after the load had. Their rates were
4,293 against 4,940, and 5,885 against 6,689. In an earlier open-loop run at 9,000/s, neither build
kept up, and the new one did worse (7,663 against 8,875 committed/s). It had just started, while the
old one had a warm JIT compiler. The comparison has not been repeated on an idle machine.

Not tried: several reads in one transaction, which would also save the backend's flush for each read,
and routing the reads of one barrier to one replica, which would make the pipelines deeper.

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
