# Versions by key prefix, and the result cache

## Problem

Every update of the on-sale writes `seats`, so with table versions half of all transactions waited for
the newest commit to be applied, although almost none read its rows. For the same reason no result
could be reused: a table version changes 10,000 times per second.

## Scopes

A scope is a table, a list of columns and their values. A writer lists the scopes of its old and new
rows, and a reader that is confined to one needs only that scope's version.

| question | chosen | rejected, on paper |
|---|---|---|
| Which columns | Each prefix of a unique key or foreign key. Writer and reader derive them from the same schema version, and DDL that changes them takes the table's key. | Single columns: the section number alone changes 120 times per second, because all events share it. Learning them from the statements needs agreement among all nodes before a write. |
| Who finds the values | The dispatcher, from the tokens. The engine only confirms that the statement reads one plain table with built-in operators. | PostgreSQL's query tree has them exactly, but the analysis is cached without literals, and H2 would need a second implementation. |
| How versions reach dispatchers | In the barrier's answer, from a ring of 8,192 scopes that is not replicated. After a gap, every scope counts as changed up to its end. | Sending the scopes of the waiting reads with the request costs the leader a lookup for each read. |
| The dispatcher's memory | 2^18 slots per event loop, each an upper bound. A collision is only a needless wait or miss. | An exact map needs eviction, and then the same bound. |

Only the usual spelling of a value gives a scope: `1.0`, a string with a backslash, text outside ASCII,
and an untyped parameter that is used twice all fall back to the table's version.

An `UPDATE` may run on an older snapshot if it assigns no unique key: it depends only on its scope,
and certification checks it anyway. An `INSERT` may not, because it could report a duplicate that
has since been deleted. An interactive transaction still waits for all tables, since its later
statements are unknown. That is why `pay` and `refund` still decide the p99 of updates.

## The cache

A cached result is treated as a replica that stopped at its snapshot version, so it needs no
invalidation and no new argument for freshness. The barrier is still paid.

The key is the encoded session state and operations, compared in full: with only a hash, one role
could construct a collision with another's query. Entries are copied into 1 MB rings. I did not build
the Caffeine version: at 10,000 insertions per second every entry survives a young collection, so each
pause would copy megabytes. All loops of a dispatcher share the rings, because the hit rate of a section is about
reads / (reads + writes), which is 31% with four caches and 47% with two.

## Measurements

16 PostgreSQL replicas, scale 200, closed loop with 512 connections, in steps of 5 s with five
placements on the cores. One run each; the host took more CPU from the first.

| | per second, by placement | median |
|---|---|---|
| Neither | 28,449; 34,356; 33,671; 39,592; 29,192 | 33,671 |
| Both | 32,595; 35,882; 40,357; 39,352; 40,425 | 39,352 |

The cache answered 30% of all transactions at scale 50, and 28% of the reads on separate machines.

## Wrong guesses

- I expected 3 to 7% from the cache, because it answers the cheapest transactions. It also spares the
  dispatcher two messages each, and the dispatchers' loops turned out to be the limit.
- I estimated a barrier's scopes at a few hundred bytes. Between machines up to eight requests overlap
  and each got the same ones, 120 MB/s in all. See [separate machines](separate-machines.md).
