# Sequences without repeats and gaps

## Problem

The certifier counted draws, and each replica mapped the count to a value with the sequence's
definition. Every `ALTER` and `setval` therefore started a new counter from the committed values, and
repeated what a rollback or the same transaction had drawn. Blocks grew with the rate of draws, so one
fast client got gaps. The identity trigger guessed which values were native, and replaced explicit ones.

## The certifier stores the position

It now keeps the last value, and each draw carries the definition. `ALTER` keeps the counter, and only
`RESTART` takes a new one. The stored record of the state cannot change, so the new fields are keys of
the existing map. A count of format 1 becomes a position at its first use.

Only the text can tell `RESTART` from another `ALTER` while the storage is uncalled: both leave the same
state. A wrong guess needs the word `restart` in an `ALTER` of a sequence without a committed draw.

## No gaps for one client

| option | result |
|---|---|
| No caches: every draw is a Raft command | Exact, but adds a round trip to every concurrent insert. Not built. |
| Cache when draws are frequent | The old design. One client is frequent too. |
| Cache when several sessions draw | A pool's sessions take turns, and are one client. Not built. |
| **Cache when two sessions draw with no commit between** | Chosen. Only the certifier sees that when each replica has one client, so it reports it with each grant. |

A bulk statement leases doubling ranges and returns the rest before its result is sent. The return names
the grant's change number. Comparing values instead would let a repeated command return a later grant.

Inserts per second with `pgbench`, release 0.1.0 against this design, alternating for 2 s each on three
replicas. The machine had a load average of 65 on 32 cores, so the figures show only a large difference.

| column | clients | before | after |
|---|---|---|---|
| serial | 1 | 73, 64, 84 | 50, 71, 66 |
| serial | 4 | 255, 259, 276 | 249, 323, 331 |
| serial | 16 | 873, 517, 523 | 709, 482, 510 |
| identity | 1 | 75, 71, 56 | 62, 63, 49 |
| identity | 4 | 172, 155, 183 | 154, 152, 223 |
| identity | 16 | 501, 835, 756 | 699, 824, 856 |

One client now pays a certifier round trip for each insert. Drawing at the dispatcher, with the barrier,
would remove it, and was not tried.

## `setval` and the caches

| option | why not |
|---|---|
| A schema change, as before | A rollback undoes it. |
| A schema change of its own, committed at once | It aborts its caller if that has run DDL. |
| A conflict at commit | `nextval` has already shown the value, and one client's retry leaves a gap. |
| **Wait until every cache has expired** | Chosen. A cache lives 100 ms from its request. |

The first design rejected this because it depends on the rate of clocks. It still does, but only for a
sequence that has been busy, and the worst outcome is a value from before the `setval`, as with `CACHE`
on one server.

A restore to an earlier version uses the counters of the backup's end. That was safe while counters only
grew. The certifier now records the range that `setval` has replaced, and such a restore continues after
it. A dropped counter stays for 1,024 further drops, and a backup keeps those that it has once seen.

## Identity columns

Two observations of `currval` cannot tell two draws of this backend from one draw after those of others,
or after a cache refill. `pg_stat_get_xact_blocks_fetched` can: it counts this backend's reads of the
sequence. Only a `WITH` query that inserts twice into one table while others draw remains ambiguous, and
gets `40001`.

## Transaction ids

A prefix for each replica would keep `xmin = pg_current_xact_id()::xid`, but a rebuilt replica reuses
native ids, and ids would not rise across replicas. They come from a counter instead.

## Groups

Giving each member its own `now()` would need a replacement of `current_timestamp`, which calls no
function. A statement joins a group only if all of its functions and nodes are known to be independent of
the transaction.
