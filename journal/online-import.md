# Online import

## Problem

The import needed its writers stopped from the first byte to the last: 201 s for 1.9 GB, so about
9 hours for 300 GB. Most of that is the upload and the replicas' copy, so catching up in the staging
engine before the upload would not help. The changes must reach a cluster that is already seeded.

Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

## How changes enter the cluster

| option | why not |
|---|---|
| DML through a dispatcher | Triggers and cascades would fire a second time. Turning them off needs a privileged session mode, which no client has today. |
| SQL text in `AgentStatement` steps | Each batch would be a schema change with a catalog reload, and an error would stop every replica. |
| DML in the staging engine with `RETURNING` images | A second apply path beside the replicas', so a success there proves nothing about them. |
| Ordinary row writesets, built by reading the staging engine | Chosen. Replicas need no new code and fire no triggers. The staging engine supplies old rows, unchanged TOAST values and generated columns, and applies each writeset before the cluster does. |

Keeping the staging engine also solved the comparison. It stops at the cutover, as the source does, so
the two are compared at leisure. The replicas are asked for the checksums of the next version before
that version is committed, so their snapshots precede the first client's write.

Each writeset takes every table exclusively. Any write of a client in between then aborts it, where it
could otherwise have been a duplicate key on every replica. The writeset is recorded before it is
applied, and its transaction ids are derived from that record, so a resumed run gets the old verdict.

## How the slot is read

| option | why not |
|---|---|
| pgjdbc's replication API | The plan. It takes neither libpq's connection strings nor Unix sockets, so the source would be reached in two ways with two sets of TLS options. |
| `pg_logical_slot_peek_binary_changes` through psql | Each call decodes again from `restart_lsn`, which one long transaction holds back. The cutover would depend on that. |
| `pg_recvlogical` into a pipe | It confirms what it has written, so a kill would lose changes. |
| `pg_recvlogical` into files | Chosen. It confirms what it has synced, and runs from the slot's creation, so the source keeps no WAL for the hours of the copy. |

## What was not obvious

- **`pg_dump` cannot copy the rows of a running source.** It locks every table until it ends. One
  `TRUNCATE` would wait for hours, with the application queued behind it. Holding the locks myself was my
  first design, and was worse: pg_dump would queue behind the `TRUNCATE` too, in a deadlock that the
  server cannot see. Now each table is locked only while it is read. `TRUNCATE` also empties older
  snapshots, so a table that was truncated during the copy starts empty and skips its earlier changes.
- **Publishing a table without a key makes its updates fail.** So does dropping the key later, and on
  PostgreSQL 18 a generated column under `REPLICA IDENTITY FULL`. Polling for that would leave a window,
  so an event trigger removes the table from the publication in the DDL's own transaction. Refusing
  all DDL there was rejected: an application that creates partitions would start to fail.
- **The state in the source is a comment.** A table would enter the customer's `FOR ALL TABLES` publications.
- **A dump of the schema misses `ALTER COLUMN ... TYPE ... USING` to the same type**, which rewrites rows
  without a message. The `xmin` of the `pg_attribute` rows is compared too.
- **A read-only default does not close a database.** My first version stopped there and at
  `CONNECTION LIMIT 0`. A superuser passes the limit, and `BEGIN READ WRITE` passes the default.
  Triggers now follow the cutover, outside the pause, and the slot reports what came in between.
- **A batch's size says nothing about its writeset's.** 150 updates of a counter beside 2 MB values are
  a few kilobytes from pgoutput, and 600 MB of old and new images. The batch limit adapts after the translation.
- A generated column with `tableoid` failed the translation in a test, after the whole copy. The check now refuses it.

## Measured

The run with 10 GB is in `docs/online-import.md`. The machine was shared, at a load of 11 to 77, and each
figure is from one run. A client that wrote every 20 ms saw 0.59 s between its last commit in the
source and its first in the cluster, and all of its 23,896 rows arrived. The backlog was applied at
about 29,000 changes per second, with translation, staging apply and certification in series. Overlapping
them is the next step if a source changes faster. One table held 69 million rows, so `--jobs` did not help.

Also tried once each on small data, with the expected result: a LATIN1 source on 15 into a cluster on 18
with 1,002 tables (3.0 s closed), `SIGKILL` during the upload, while following, while the source was closed and
just after the cutover, a killed certifier, a certifier paused beyond the timeout, a crash of the source,
and a write to the cluster before the cutover.
