# Values behind views, routines and deferred triggers

## Problem

The manual excused five wrong values without an error. Each check had looked only at the text of the
client's statement. `IndirectValuesTest` compares the fixes with one server.

## What a statement can reach

`CodeIndex` follows names through views and routines, and through their strings once it meets dynamic
SQL. It gives a superset, and tokenizes a routine only when a statement first reaches it. The query tree
was no option: it ends at a PL/pgSQL call, and most statements first run before their analysis.

## `last_value`

| option | verdict |
|---|---|
| Refresh before the batch, for the names in the statement | The old design. It missed views, routines and the batch's own draws. |
| Write the storage with every draw | It misses other replicas' draws, and disturbs identity columns. |
| Refresh all sequences before any routine | One log entry per sequence for every trigger. |
| **Refresh inside the batch, for the reachable sequences** | Chosen. A draw in that statement updates the storage too. |

Dynamic SQL can compute a name. Only a query takes `ACCESS SHARE` on a sequence, so the end of the
trace refuses a transaction that holds that lock on a sequence which was not refreshed. Newer servers also lock for
a dependency, so it [now requires a scan too](bugs/sequence-dependency-refused.md).

## Deferred triggers

No SQL command fires the deferred events and leaves the modes unchanged.

| option | verdict |
|---|---|
| A real `COMMIT`, whose last trigger extracts the writeset and fails | It releases the locks before certification. Not built. |
| Refuse a deferred trigger that writes a table with a deferrable one | It refuses ledgers that work on one server. Kept as the fallback. |
| **Queue a marker event first, whose trigger defers the constraints again** | Chosen. The server selects a round's events before it fires the first. |

A second trigger probes for `SET CONSTRAINTS ALL DEFERRED`. Nothing tells the mode of a named
constraint, so that case takes the fallback. A database without a constraint trigger pays nothing.

## `setval` and open transactions

The 100 ms wait fails if a replica's clock stops, as in a paused virtual machine.

| option | verdict |
|---|---|
| No cache after a transaction's first statement | A round trip for each such insert. |
| `setval` conflicts with the whole sequence | It aborts transactions that draw correct values afterwards. |
| **A shared key for the epoch of a cached value, which `setval` takes exclusively** | Chosen. It adds 8 bytes to such a writeset. |

It also aborts a transaction that drew before the `setval`, which no clock-free rule can tell apart. The
wait remains, so that a stale value is not even shown. The key needed a new command, because another
key in the old one would change the replay of stored logs.

## `ctid`

The dispatcher now records the addresses in the results of a transaction that names `ctid`, and accepts
only those. It cannot see into a view or routine, so the replica refuses any outside address there.
A cast counts as an outside address. One that is stored as text, and that a routine assigns to a `tid`
variable without a cast, is not recognized.

## `client_min_messages`

A wrapper of `current_setting` would give the right value, but stored views are bound to the built-in,
and the analysis would no longer know it. A statement that reads the parameter runs without the trace,
and the view `pg_settings` hides the trace's assignments. A routine that reads it under the trace is found by its call count, and refused. A routine that computes
the parameter's name, without that name in its statement or parameters, still reads `log`.
