# Sequences, advisory locks and notifications on stock PostgreSQL

## Problem

Every client transaction is rolled back on its replica, and sessions share backends. `nextval` would
then return the same values on each replica, an advisory lock would exclude nobody, and `NOTIFY`
would vanish. No C extension is allowed.

## Reaching the agent from SQL

| option | result |
|---|---|
| Rewrite the calls in the statement text | Misses defaults, triggers and function bodies. Not built. |
| `CREATE OR REPLACE` the built-in | The function manager resolves a built-in by OID without reading `pg_proc`. Not built. |
| **Rename the built-in, create a function with its name** | Chosen. `serial` looks `nextval` up by name, so it gets the replacement. |

The request is an `INFO` notice, which the server flushes at once. For the reply, a row is invisible
to a snapshot and a FIFO cannot be cancelled, so the function polls a file in the socket directory.

## Where sequence values come from

| option | why not |
|---|---|
| One residue class per replica | Changes the increment that clients see, and a 32-bit column overflows 16 times sooner. |
| Native sequences positioned in large blocks | A client that inserts three rows gets 1, 1025, 2049 or a falling series. Keeping each session's values rising would discard a block at most moves between replicas. |
| **Blocks of exactly the requested size, which grow only under load** | Chosen. A quiet cluster numbers 1, 2, 3. It costs one certifier round trip for each draw until the sequence is busy. |

`setval` was first planned as a certifier command with leases that expire after 50 ms. That would
have made a result depend on a clock. It is a schema change instead, and so is undone by a rollback,
unlike on one server.

Identity columns call no replaceable function. A trigger exchanges the native value. Resetting the
backend's `currval` after each row would be exact, but breaks on
`INSERT INTO a VALUES (function_that_inserts_into_b())`, so the trigger remembers the last native
value of each sequence. Two cases keep the native value, which constraints still check across the
cluster: an insert whose own expressions insert into the same table, and a repeated native value
after the applier has raced two local draws.

[sequence-positions.md](sequence-positions.md) describes what replaced the blocks and this `setval`.

## Wrong guess

Duplicate attempts looked free, because nothing has an effect before certification. The first test
of `MAXVALUE 2` failed on its first statement. The dispatcher restarts or duplicates attempts, and
each one draws. An attempt now claims its transaction at the dispatcher before its first draw.
