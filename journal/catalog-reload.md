# Reloading the catalog after a schema change

This is the reload of a global change. [Confined changes](confined-schema-changes.md) later replaced it for relations.

1,000 rounds of `DROP TABLE IF EXISTS`, `CREATE TABLE` and `INSERT` took 254 s on three replicas. All
figures are from PostgreSQL 15 on 16 shared cores, at load averages of 20 to 80.

## Profile

Statement durations from the server's log, at 1,000 to 1,250 tables, 20 to 40 rounds, in ms for each
call. The runs were consecutive and the load varied, so differences under a third mean little. A round
waits for two reloads: that of the trial and that of the apply.

| step | before | after | change |
|---|---|---|---|
| relations, attributes and indexes | 58 | 16 + 2 | a hash of row versions selects the relations to read |
| parsing and planning those queries | 11 | under 3 | they stay prepared |
| key types | 8 | 3 | only the types in use, not those of all operator classes |
| hash of the object names | 12 | 5 | a sum of 64-bit hashes instead of a sort and MD5 |
| the trial's hashes | 15 | 3 | it reuses the catalog's hash of names |
| built-in functions in `SchemaFacts` | 6 | 0.4 | read once |
| the client's `CREATE TABLE` | 29 | 23, then 13 | the two findings below |

- A `SET session_replication_role` clause on a function discards every cached plan of the backend, even
  if the function does nothing. One such function ran at each schema change, so the event triggers
  planned all of their queries each time. It is now called only if it has work.
- The search for side effects tested the dependencies of the agent's own 156 functions before it
  filtered them by schema (4.7 ms). `OFFSET 0` fixes the order.

Two clusters, with the old and the new code, ran the rounds at the same time (one run):

| tables | old | new |
|---|---|---|
| 1 to 250 | 57 s | 34 s |
| 251 to 500, at a higher load | 103 s | 65 s |

## How a change is detected

| option | verdict |
|---|---|
| The locks of the transaction, and the catalog rows with its `xmin` | Not built. It misses local maintenance: `REINDEX CONCURRENTLY` gives an index a new OID, which the foreign keys would name and the reused rows would lack. |
| A list of harmless command tags | Not built. `CASCADE` and functions make the tag a poor guide. |
| For each relation, a hash of `ctid` and `xmin` of its catalog rows | Chosen. It compares states, so trials, rollbacks and maintenance need no code. |

A description that names other objects is not tracked in detail. Partitions, and tables with a generated
column or a unique expression or partial index, are always read. A change of any schema, collation or
operator reads everything. `CatalogReloadTest` compares the result with a full load.

## What remains

I expected the hash of row versions to take 4 ms. It takes 16 ms for 8,600 rows, and 11 ms without any
hashing, so the reload is still linear, with a third of the constant. Building all `Table` objects again
takes about 12 ms more; reusing them was not built. The larger part of a round is now fixed: the
statement runs three times, and the DDL and the `INSERT` are each certified and applied in sequence.
A plain server is still far faster.

In one run of `scripts/measure-workloads`, the 1,000 rounds took 183 s while the load average fell from 46
to 14. A plain server took 8.7 s at load average 39.
