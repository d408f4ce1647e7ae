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

`RESTART` and another `ALTER` leave the same state while the storage is uncalled. The first version
looked for the word `restart`, so a comment repeated rolled-back draws. Now the word only selects the
sequences whose storage is moved to the counter's position before the command. Storage that is uncalled
afterwards then has the right next value under both readings. Aligning every sequence for every `ALTER`
was not built: it locks them all. The same alignment removed the gaps of hash partition keys.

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
| Wait until every cache has expired | It depends on the replicas' clocks. It was the first version. |
| **A version of a table that every transaction waits for** | Chosen. The barrier carries it, and it aborts nobody. |

The certifier commits that version with the `setval`, only if values were cached since the last one. A
transaction that is already open passes no further barrier. Covering it would cost its inserts a round
trip, so the wait remains for it as a best effort.

## `last_value`

The storage follows commits, so a dump missed a rolled-back draw that another transaction had stored as
an explicit value. `pg_dump` reads in a read-only transaction, which cannot call `setval`. The agent
therefore refreshes the storage on its own connection before a query that names the sequence. Committing
the draws of a rollback was not built, because it misses open transactions.

A restore to an earlier version uses the counters of the backup's end. That was safe while counters only
grew. The certifier now records the range that `setval` has replaced, and such a restore continues after
it. A dropped counter stays for 1,024 further drops, and a backup keeps those that it has once seen.

## Identity columns

[Native leases](native-leases.md) have replaced this design.

Two observations of `currval` cannot tell two draws of this backend from one draw after those of others,
or after a cache refill. `pg_stat_get_xact_blocks_fetched` can: it counts this backend's reads of the
sequence. Only a `WITH` query that inserts twice into one table while others draw remains ambiguous, and
gets `40001`.

`CACHE 20` under concurrent inserts still replaced one explicit value in 240, in one of three test runs. When
the applier had moved the storage by less than a cache, the trigger took the skipped values for the rest of
its own cache. Such a range is now uncertain, and no range is inferred for a client's own statement that has
no `WITH` query.

A comparison with one server found that the trigger stored null in a column that its transaction had
added. `jsonb_populate_record` caches the row type, and PL/pgSQL keeps the state of a simple expression
until the transaction ends. Each call is now a subquery.

## Transaction ids

A prefix for each replica would keep `xmin = pg_current_xact_id()::xid`, but a rebuilt replica reuses
native ids, and ids would not rise across replicas. They come from a counter instead.

## Groups

Giving each member its own `now()` would need a replacement of `current_timestamp`, which calls no
function. A statement joins a group only if all of its functions and nodes are known to be independent of
the transaction.
