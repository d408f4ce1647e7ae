# Rows that replicas cannot apply

## The problem

The capture assumed that PostgreSQL accepts every value that it sends. It does not. One
`INSERT` of `circle(point(0,0), -1)` was acknowledged and then stopped all three replicas with
`invalid radius in external "circle" value`, also after a restart. Two more faults had the same
effect: a deletion looked for a virtual column's value, which a trigger's image lacks; and two images
of one array differed in their NULL flag, so a batch did not net them and deleted a row before it
existed.

## Wrong guess: a list of safe types

The first plan listed the on-sale's types as safe. Listing what can compute each of them found values
of common types that their receive function rejects:

| expression | cause |
|---|---|
| `(-1)::"char"::char(1)` | The cast stores the raw byte, which is invalid UTF-8. It spreads to `text` and `jsonb`. |
| `timestamp(0)` of the last timestamp | Rounding leaves the valid range. |
| `timetz AT TIME ZONE interval '100 hours'` | The offset is not checked. |

So the list is one of values (`KnownValues`). The image has each field's type, and one pass over its
bytes decides. Integers cost nothing, and text costs a scan.

## How the other values are proven

| option | outcome |
|---|---|
| Apply the writeset as a trial, as for DDL | Rejected without measuring. It queues behind the applier, and waits for the row locks of its own transaction if that retains them. |
| Read the images as the table's row type | Rejected. It can wait for a table lock of its own transaction, and needs the catalog of a schema that is not committed yet. |
| **Send the values of each type as one array, and compare the bytes that return** | It names no table, and costs one local round trip for each type. |

Text images already made a round trip for their conflict keys. That query now returns the image too.
Its connection has a smaller stack limit than the applier's, so that no nesting depth passes only there.

The NULL flag of arrays is normalized, because a refusal of `a[2] = 5` would hurt ordinary
applications. Tables without a key compare binary images, because `NaN` and `-NaN` print alike.

`extreme-values.txt` has values of every built-in type, and the test fails if a type is missing.

## Failures that depend on storage

A value that survives the round trip can still fail on a replica only:

| cause | remedy |
|---|---|
| The client's `default_toast_compression = lz4` makes a key fit a B-tree, and `pglz` does not. | Rows with over 2,000 bytes in such columns are tried in a temporary copy of the table. |
| The applier's `ANALYZE` overflows on `numrange(0, 1e400)`. | It only warns. |
| A GiST penalty overflows, or an index on `json[]` must compare, once the index has other entries. | No proof on the origin can show that. The replica stores the row and invalidates the index. |

The output function of `xml` omits the declaration, so a stable image could still differ from the
stored text. Columns of `xml` and `xml[]` are cast to text. Inside a domain or a composite they are not.

## Values that replicas compute again

`IMMUTABLE` is no proof: `byteaout` has it and depends on `bytea_output`. `is_repeatable` accepts only
listed nodes and types in the server's tree. Any other generated column is copied. Copying all of them
was rejected, because it updates `pg_attribute` twice in each batch.

No catalog keeps the tree of `USING`. Comparing checksums in the trial would miss `current_date`. The
text therefore selects one candidate form, `column::type`, and the catalogs confirm the column and the
type. `current_timestamp::timestamp` had passed as such a cast. Partition bounds are replaced by the
server's evaluated ones, which removed a refusal.

## Skipping a version

| place of the decision | outcome |
|---|---|
| A file on each replica | A replica that is rebuilt from a backup would stop again. |
| A later writeset | A replica cannot reach it, and a backup can end before it. |
| A new field of the certifier's state | It changes a stored format. |
| **A certifier counter** | Snapshots and backups already carry counters. |

The counter's name includes the running hash, because a cluster that is restored to an earlier version
reuses numbers. The whole transaction is omitted, since a part of it could break a foreign key. The
command requires that every replica fails at the version. Then no transaction has seen it, and each
replica reads the decision when its engine restarts.
