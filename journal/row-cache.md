# Cached rows that writesets keep current

## Problem

Three quarters of the on-sale are autocommit reads, and the [result cache](scopes-and-result-cache.md) answered 27% of all
transactions. A section is written about as often as one dispatcher reads it, so its result expired before its second use. The
lookup of one seat has two million distinct results, and almost never hit.

## Options

| question | chosen | rejected, on paper |
|---|---|---|
| What is cached | The rows of a scope. One entry serves the section's map and each of its seats, and a change of a row needs no knowledge of any statement. | Patching results. A result lacks the key of its rows, a row that starts to match needs a position, and point lookups stay cold. |
| How rows reach a dispatcher | In the barrier's answer. That adds no packet, and the rows are never behind the barrier. The request has a mask of the cached tables, so an unused cache costs 8 bytes. | A subscription to the stream. Each hit would wait for a second message, and a bulk load would pass through every dispatcher. |
| When they are applied | On the barriers' thread, before any loop sees the barrier. An entry is then current by construction, and needs no scope version. | At the read, from a log of changes. That needs an index of the log, and a bound for entries that are seldom read. |
| Privileges, settings, RowDescription | A replica answers the statement first, and its reply becomes a template for the same session state. | Checking grants in the dispatcher, which would be a second implementation of them. |
| Who loads | A query of its own after a miss, with the session's role. A table with row security is never cached, so the role cannot matter. | Answering the client from the load saves one query for each scope, but puts the cache into hedging, retries and errors. |
| Storage | Direct buffers of up to 1 MB, with only the columns that statements use, and integers in their shortest form. A section takes about 1.6 KB. | Row images would take 8 KB. Arrays on the heap are rewritten 14,000 times per second, and young collections would copy them. |

## Why it is exact

`RowCache` states the invariant. The hard part is the load, because a replica reports only a lower bound of its snapshot's version.
Replaying a change by key is idempotent, so the rows are right once the replay has passed the snapshot, but before that they can mix
two versions. A barrier that is sent after the reply has at least the snapshot's version, so an entry counts from that barrier on.
The same barrier shows any schema change under which the load may have run.

An update's image does not tell which scope the row has left. The writeset's scopes do, so the scopes select the entries, and each
patch removes the row by its key and adds it only if it has the scope's values.

| removed rule | caught by |
|---|---|
| The wait for that barrier; the changes during a load; the order of overlapping answers; the gap check | `RowCacheTest`, within 4 seeds |
| The removal of an entry without rows; the check of the scope's values | `RowCacheDifferentialTest`, as injected faults |
| The patches | The `cached-rows` model of the history checker, as an injected fault |
| Row security, inheritance, collations, `char(n)`, aliases in `ORDER BY`, keywords as names, names outside ASCII | `RowCacheDifferentialTest` |
| Emptying the cache after a schema change | Only `SkipVersionTest`. All DDL that I tried also marks its whole table. |

## Measurements

Ten cores of a busy machine, 4 replicas, 2 dispatchers, 160 connections in a closed loop. A runtime switch alternates in one warm
cluster, in windows of 5 s. While it is off, the entries are still patched, which adds about 5 µs to that side.

| on-sale | cache | hits, of all transactions | µs per transaction | per second |
|---|---|---|---|---|
| Scale 50 | off | 31, 30, 29% | 380, 381, 407 | 20,913; 21,130; 20,152 |
| | on | 71, 72, 73, 73% | 352, 362, 326, 340 | 22,703; 22,610; 24,367; 24,140 |
| Scale 200, before shared backends | off | 26, 21, 25% | 452, 525, 500 | 18,390; 15,596; 16,525 |
| | on | 65, 66, 67, 67% | 503, 491, 470, 454 | 16,387; 16,392; 17,287; 18,100 |

At scale 50, the executing backends went from 77 to 57 µs, the agents from 65 to 56, and the dispatchers from 108 to 101. At scale
200 the difference is within the noise: after two minutes at this rate, most fans had not been read yet, and 9% of the transactions
still caused a load. The limit of the hits is 75%. The p99 of this closed loop did not change at scale 50: the medians of its seconds
were 15 to 17 ms for reads, and 33 to 37 ms for updates, on both sides. At scale 200 they were 18 to 22 and 38 to 46 ms without the
cache, and 20 to 23 and 46 to 52 ms with it, while it was loading.

The short path (`CachedExecution`), alone, with the row cache on at scale 50:

| short path | dispatchers, µs | all, µs | per second |
|---|---|---|---|
| off | 103, 109, 103 | 359, 376, 358 | 21,983; 20,873; 21,965 |
| on | 100, 101, 103, 97 | 350, 356, 358, 340 | 23,377; 22,122; 21,986; 23,447 |

That is about 5 µs, close to the noise. The kernel has 46% of a dispatcher's samples, and no method has 2%.

Two other schemas with `pgbench`, 96 connections, one write in ten, 3 replicas and one dispatcher. The switch covers the row cache and
the short path, in runs of 8 s. *Messages* reads the newest 10 visible rows of one of 5,000 channels, with a Zipf distribution, a text
key, and UUID, numeric and `timestamptz` columns. *Accounts* reads one of 3 million rows, uniformly.

| workload | cache | hits | µs per transaction | per second | read p99, ms | update p99, ms |
|---|---|---|---|---|---|---|
| Messages | off | 68% | 220, 229, 212 | 28,053; 28,444; 28,826 | 8.1, 7.0, 6.9 | 14.8, 14.2, 13.5 |
| | on | 90% | 157, 154, 142 | 31,643; 32,321; 33,429 | 5.2, 4.8, 4.9 | 12.6, 47.6, 12.6 |
| Accounts | off | 3% | 172, 138, 181 | 28,201; 33,029; 27,107 | 5.4, 5.1, 6.2 | 13.1, 13.0, 14.5 |
| | on | 3% | 188, 174, 177 | 26,640; 27,935; 28,024 | 6.2, 5.9, 6.0 | 15.1, 13.3, 12.3 |

Those runs of *accounts* could hide a loss of 10%, so I repeated it with 36 windows of 1.2 s for each side, on a busier machine. A
read that misses costs the dispatcher about 2 µs more. The totals do not differ.

| accounts, quartiles | dispatcher, µs | all, µs | per second |
|---|---|---|---|
| off | 50.7, 54.7, 57.0 | 269, 336, 501 | 17,511; 23,274; 26,265 |
| on | 54.4, 56.7, 60.3 | 274, 338, 500 | 17,600; 23,550; 26,322 |

## Adjacent scopes

Each dispatcher had to miss each of 200,000 fans, and then load it. So for minutes a first read cost two queries. With 12 dispatchers on
separate machines, loads were 15 to 20% of the replicas' statements.

| question | chosen | rejected, on paper |
|---|---|---|
| When to load a block of 32 keys | At the second key that misses in it | At the first. Random ids would fill the cache with 31 empty entries for each real one. |
| | | When the block has rows. Most fans have no order at first, and their empty results are worth caching too. |
| The condition | `= ANY` of the keys that have no entry | A range. Its generic plan can scan the table, and a hash index cannot serve it. |
| A block above 512 rows | The statement loads single scopes from then on. | Halving the block, which reads hundreds of rows for a miss while replicas are cold |

The invariant is unchanged. Each scope is registered before the query is sent, and the snapshot must have the last change of **every** one of them.
`AdjacentScopesTest` gets a stale row from a lagging replica when an injected fault uses only the missed scope's version.

Two dispatchers ran [side by side](dispatcher-cost.md#method) at scale 50, from 32 to 44 s after their start:

| loads | hits, of all transactions | loads, of all transactions | dispatcher, µs | per second |
|---|---|---|---|---|
| Single scopes | 66.4; 68.2; 69.1% | 8.6; 6.6; 5.8% | 120.5; 106.6; 100.5 | 7,854; 9,706; 11,058 |
| **Blocks** | 73.4; 74.4; 74.8% | 1.5; 0.4; 0.2% | 112.2; 103.2; 99.0 | 8,178; 9,866; 11,196 |

So the replicas get 11 to 14 fewer statements for each 100 transactions. Both dispatchers shared them, so these runs do not show their saving.

The first 20 s gain little. At scale 200, after emptying the caches, blocks had 49, 47 and 48% hits against 47, 47 and 48%, and 10 to 11% loads against 14%. All
nodes used 604, 630 and 683 µs against 629, 618 and 585. In the window of 683, the backends' cost had a spike that I did not explain; such spikes also
came with the row cache off. The *accounts* workload was not repeated.

## Wrong guesses

- I expected far more than 11% from 43 points of hits. A read in a group costs a replica only about 70 µs, and the dispatcher's cost is
  mostly the client's socket and the batch's state machine, which a hit paid too. That led to the short path.
- The first budget started empty, and gave a load for 4 hits or 16 repeated misses. In the first measured seconds of a cold start, it
  allowed 47 loads per second. It now starts with 1,024 loads, and earns twice as fast.
- The first version emptied the cache at every schema change. A migration of an unrelated table would then send all reads to
  replicas that have become lazy.

## Scope versions

Each event loop had 2^18 untagged slots, and the target rate overwrites each every 3 s. The loops now share one table of 2^19 slots,
which the barriers' thread updates once. Tags in it [gained nothing](dispatcher-cost.md#fast-paths-that-act-on-other-nodes), and were removed. The certifiers'
ring grew from 8,192 to 65,536 scopes, because a gap empties the row cache, and the old ring covered only 90 ms at that rate.

## Not built

- The reads of an interactive transaction, such as `order_receipt`. Each order is read about once, so they would hit only if an
  insertion created the entries. They are now about 18% of the statements that reach a replica.
- Aggregates, `IN` lists, enum columns, and `timestamptz` as text outside UTC.
