# Predicted footprints

## Problem

At `READ COMMITTED`, each statement that could run user code leased all tables: a trigger, a routine, an advisory lock, a
catalog query, and every statement after one of them or after `SET search_path`. One such transaction sent all writers of the
cluster home for at least 5 s. Its drain aborted the open writers elsewhere that no replay could move.

## Design

`FootprintIndex` follows names. A statement's *probe* is the list of its identifiers, which dispatchers already sent to find
hidden locks. Its analysis now has tables.

**Invariant.** A prediction has every table that the statement, its routines and its deferred triggers can read, write or lock,
under any role and search path, at the schema version of the request.

| a name reaches | when |
|---|---|
| The bodies and argument defaults of all routines with that name, and an aggregate's functions | Always |
| The whole trees of all tables with that name; the views, policies, checks and generated columns of their members | Always |
| Their triggers, rules, defaults and foreign keys, and what cascades | Its text has DML, or it is under a written view |
| The functions of all operators, casts, domains and indexes | For every statement |

There is no prediction, and all tables are leased, for dynamic SQL, `query_to_xml` and its relatives, other languages, DDL,
`LOCK` or `TRUNCATE` in a routine, a `DO` block, a session with temporary objects, and a transaction that has run DDL.

The backend's lock list still verifies the writes and locks of each run. It cannot verify a failed statement, which has no locks
left, so reads and errors rely on the invariant.

## Options

Judged by reasoning.

| question | chosen | rejected |
|---|---|---|
| Source | Names, as an upper bound | The lock lists of earlier executions. A new branch of a trigger is then a miss, which gives `40001` to a client that is alone. |
| Message | The probe's `Analysis.tables` | A field in each statement's analysis. That depends on the search path, and is unusable after the first routine. |
| Index | One query at the first probe after a schema change | A part of `CodeIndex`. It puts all triggers under one name, and its reload would slow each migration. |

## Speed

The on-sale ran beside a job queue whose workers call a function at `READ COMMITTED`, and beside one `ADD COLUMN`
([method](locking-speed.md#the-on-sale-beside-a-job-queue-and-a-migration)). A temporary switch alternated in one warm cluster.

| | per second |
|---|---|
| The function leases all tables | 4,520, 7,553, 4,967 |
| It leases its predicted table | 7,703, 9,293, 8,103 |

## Tests

`FootprintTest` compares 21 predictions with the locks that the server takes. `PredictedFootprintTest` lets the home lag while a
trigger waits for a row. With `SKIP_TRIGGER_FOOTPRINTS`, that trigger misses an acknowledged commit and sells a held seat.

A model that tested the product found two misses, each a stale read: `EXECUTE procedure` with a variable of that name, which looked like
a trigger's definition, and `\'` in a routine without `standard_conforming_strings`. Each now prevents a prediction.
