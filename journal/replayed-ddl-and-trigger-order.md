# Replayed DDL, dangling references and the order of triggers

## Writes of triggers that precede their cause

A comparison with one server showed that a row which an `AFTER TRUNCATE` trigger inserted was
acknowledged and then lost on every replica. Triggers fire in the order of their names and tables, so
the capture recorded the truncation after that row, and discarded the row.

| option | outcome |
|---|---|
| Record the truncation in a `BEFORE` trigger | Rows of a later `BEFORE` trigger would survive. |
| A trigger name that sorts first | It does not help the second table of one `TRUNCATE`. |
| **Record the rows that the table has when the capture fires** | Any order is right. An empty table costs one size lookup. |

Row events can be reordered in the same way. Netting hides that, unless DDL in the trigger separates
them. Such a transaction is refused if a later step restores an image that was replaced before the DDL.
A function in `RETURNING` that updates the same row and then runs DDL is not detected.

## DDL that fails after its trial

| option | outcome |
|---|---|
| Refuse user functions in indexes and checks | Wrappers of `unaccent` are common. |
| Copy the rows, as for a volatile default | An index on a large table would exceed the writeset limit. An index build also evaluates rows that its own transaction has deleted. |
| **After a failure, repeat the DDL on empty files, with user functions that return NULL** | The first attempt is unchanged. New indexes are built afterwards, and one that fails becomes invalid. |

The origin names the tables, and only for DDL that evaluates something that is not repeatable, so other
failures still stop the replica. A rewrite needs its file, and therefore copies a table with such a check.

## Values

A `reg*` value of a dropped object is each replica's own OID. Storing the origin's number instead could
name another object there, so the drop is refused while a row refers to the object. The check of each
written row, together with that for `xml`, doubled the time to insert 10,000 rows with two domain
columns (1.19 to 1.44 s against 0.54 to 0.57 s, three alternating runs on a loaded machine). Tables that
cannot hold such values therefore get a trigger without checks, when they are created or altered.

A GiST overflow depends on the other entries, so keys are limited to magnitudes at which no area can
overflow. A transaction that also changes the schema is not checked, and can still invalidate an index.

Rounding is not idempotent for one magnitude of `interval(4)`: adding half a unit to it overflows. For
the other precisions the largest rounded value leaves room.
