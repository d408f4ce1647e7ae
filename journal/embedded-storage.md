# Storage of the embedded engine

## Problem

The plan was H2's own in-memory tables, with triggers for capture. Earlier experiments had found
seven traps in that design: stale cached results, client row locks that block the applier, triggers
that report no undo, DDL that commits, foreign keys that check only the snapshot, incomplete table
sets and missing parameter types. Each needed its own workaround. Apply cost 15 µs per row on each
of 16 replicas, a row took 207 bytes, and every open transaction needed an H2 session.

## Options

1. **H2's tables through JDBC.** Measured below as the raw statements, without triggers, capture or
   wire encoding, so it is a lower bound. Not built as an engine.
2. **H2 as planner and executor over our own immutable B+ trees**, through its `TableEngine`
   interface. Chosen. A snapshot, a savepoint and a checkpoint are references. A transaction writes
   to a private copy, so there are no locks, and its log is the writeset. A schema version is a
   small H2 database without rows, which makes DDL transactional. H2 sessions belong to threads, so
   a statement can run on the event loop, and is repeated on a worker if it takes over 2 ms.

Thread CPU in µs, 1M seats, skewed events, JDK 17. Ranges over nine samples in three processes
that ran side by side on a busy machine (load average 45 on 32 cores).

| | 1: JDBC | 2: trees, with wire encoding |
|---|---|---|
| point read | 10.5–13.9 | 4.4–6.7 |
| 100-row range | 41–66 | 16–42 |
| two-row update (2: with its writeset) | 17–25 | 6.8–10.5 |
| apply a two-row writeset (1: as one `UPDATE`) | 16–30 | 3.6–6.6 |
| heap bytes per row | 202 | 54 |

Also measured for option 2: a point read with literals, parsed each time, takes 21–34 µs. A
checkpoint of 1M rows (29 MB) is written in 0.17 s and loaded in 0.18–0.25 s. A `CREATE TABLE` with
its apply takes 14–31 ms with up to 100 tables, because it opens three H2 databases.

The price: the engine reads six private members of H2 and walks its syntax tree by reflection, so an
H2 upgrade needs the tests. And no local lock means that `SKIP LOCKED` skips nothing.

## Abbreviated keys lost

In a profile of one of 16 replicas, apply was half of the Java samples, nearly all in tree
comparisons. I guessed at cache misses on rows, and stored a 64-bit key prefix for each entry
(commit 0dda2d3). With warm caches, apply took 3.2–6.1 µs against 3.6–6.6. With 1 MB of other memory
touched between writesets, the medians were 9.5, 8.4 and 7.7 µs against 9.4, 10.0 and 8.6. It cost 9
more bytes per row. That is too little gain, so it was removed.

## Wrong guesses

- I expected 60 bytes per row and measured 153. H2 empties its cache of derived tables only in the
  entry point that the engine bypasses, so every `generate_series` of the loader was retained.
- I first expired H2's cached subquery results with a per-statement id on each table. Reading H2's
  view code showed that a view caches that id across threads. The id is now on the session.
- H2's foreign keys keep a "skip the check" flag in the shared constraint during a cascade. The
  engine enforces foreign keys itself, which also gives PostgreSQL's end-of-statement timing.
- Comparing some 200 statements with PostgreSQL found wrong answers in plain SQL: `GROUP BY` of a
  name that is both alias and column, `floor(7) / 2`, `LIKE '_'` on an emoji, and float overflow.
  They are refused. Numeric division and casts are replaced in the syntax tree, except where H2
  re-parses SQL text (views, derived tables), where they are refused.
- H2 locks rows for `FOR UPDATE` before it sorts and limits them, so `best-available` locked a whole
  event and managed 12 holds per second (16 clients, busy machine). A query on one table now selects
  hidden key columns and locks only its result, which gave 43. Without local locks, all buyers
  still pick the same seats, and 42% of them run out of attempts.
- With a heap limit over 32 GB the JVM drops compressed references, and a seat's array takes 72
  bytes instead of 48.

## In a cluster

16 replicas at scale 200, closed loop with 512 connections: 18,100, 18,300 and 15,300 commits per
second with no anomaly, at load averages of 105–112 from unrelated work. These figures show the
machine's load, not the engine's limit. A replica's live heap was 300 MB. At scale 50, one run gave
21,500 per second at a load average of 134.
