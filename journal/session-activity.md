# Listing and ending sessions

## Problem

`pg_stat_activity` showed the pooled backends of one replica: 36 rows for 48 idle transactions.
`pg_backend_pid()` changed between transactions, and both signal functions were refused.

## Who answers

| option | verdict |
|---|---|
| The dispatcher, like `lazyrep.nodes` | It cannot filter, join or call a function per row. |
| Dispatchers publish their sessions in a table | A write for each statement, or stale rows. |
| The replica connects to dispatchers on demand | Every query would wait for the timeout of a dead one. |
| **The view calls the agent, which asks over links that the event loops keep open** | Chosen. Each loop reads only its own sessions, so statements take no lock. |

A statement pays two or three clock readings and a reference to its text. A session's wait is derived from
the state of its pipeline when someone asks. The links are separate from those of transactions, because
a listing can have megabytes. A signal first claims its attempt, like `setval`, so that no retry repeats it.

## Process ids

Random 31-bit ids collide: two dispatchers with 20,000 sessions each share one with a probability of 17%.
Blocks from the certifier would add a log entry to logins. An id is a prefix from the dispatcher's name and
a counter, and travels in the low half of the session id, which requests already carry.

Renaming `pg_backend_pid`, like the other built-ins, would leave the stored views and defaults of earlier
releases on the original. An earlier entry says that `CREATE OR REPLACE` cannot work, because the function
manager resolves a built-in by OID. That is true, but the planner inlines a SQL body before that. The same
would let `current_setting` hide the trace's message level, but the capture triggers would then inline it
for each statement.

## Privileges

A `SECURITY DEFINER` function cannot tell its caller. The sequence functions use a column default of a
view for that, which a read-only transaction cannot insert into. Here a view passes `current_user` with a
key that only the view's owner can read.

## Termination

`57P01` tells a client that nothing has committed. Closing the connection during certification would
break that, so such a session first gets the result of its commit.

`idle_in_transaction_session_timeout` only ended the backend: the session kept its advisory locks, and was
still listed as idle in its transaction. `idle_session_timeout` did not end the session. A timer per statement
would cost every client, so each loop checks its idle sessions four times a second.

## Figures

One machine with a load average of 36 on 32 cores, 1,002 sessions with queries of 900 bytes, one run.

| query | time |
|---|---|
| `count(*)` of the view, three times | 163, 102, 90 ms |
| `pg_blocking_pids` for each row, with one agent call each | 3,098 ms |
| The same with one reply for the statement | 136 ms, in a second run |
| Terminating 1,000 sessions | 11 s |

## Unlogged tables

A crash would empty one on a single replica, and a rebuild would not copy it. `SET LOGGED` from an event
trigger would cover dynamic SQL too, but rewrites the table and must be replayed. The word is removed from
the text instead, and the existing check refuses what remains.
