# Comparing with one server while a replica lags

`DifferentialTest` had ten types and no views, routines, sequences or prepared statements. Its replicas
apply within a millisecond, so a statement that waited for too few tables still read fresh rows.

## How a missing wait shows

`LaggingReplicaTest` holds one replica's apply at a marker table, writes through the other dispatcher,
starts a probe on the held replica, and releases the hold 30 ms later. Apply is in order, so the one
hold also delays DDL, and no generator has to name its tables. A slow machine makes the test miss a
fault, but not fail. An apply delay as a setting was not built: it would add a product option for a
test and slow every setup statement.

A statement gets its table set only after its first execution, so each probe runs five times. With
triggers removed from `SafeObjects`, seeds 1 and 2 both failed with a stale value (36 instead of 37).

## What it found

| difference | cause | outcome |
|---|---|---|
| A duplicate `tsquery` key committed | `a & (b & c)` prints like the unequal `(a & b) & c`. The proof of a text image compared two texts, and so could not see it. | Refused. The same review showed that `xml` in a domain or composite lost its declaration. |
| A unique key with a nested domain over a multirange got `0A000` | The server cannot hash it. | The column is left out of the conflict key. |
| `DO INSTEAD SELECT` lost its result | The rewritten statement has no write, so it became a plain read once analyzed. The first guess, that every rule was affected, was wrong. | A SELECT from a rule is opaque. |
| `lastval` followed a `setval` of any sequence | It was stored as a value. | It is the `currval` of the last drawn sequence. |
| A deferred trigger that another one causes fires early | Deferred events run through `SET CONSTRAINTS ALL IMMEDIATE`. | Documented, and not generated. |
| `0A000` for a changed result precedes `22P02` for an invalid parameter | The signature is checked before Bind. | Not generated. Both statements fail, or the driver parses again. |

Reading the row's text back in the capture trigger would find every lossy type, but would run domain
constraints as the superuser. So `images.sql` descends to the `xml` and `tsquery` values instead.
