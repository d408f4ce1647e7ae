# The change stream

## Problem

An evaluation for a ticket site ended with "I would not move": the warehouse and the search index would lose their feed, and
leaving meant a day without writes. The consumers that people already run speak PostgreSQL's logical replication protocol
with `pgoutput`. The stream must survive the failures that the cluster survives, and add nothing to the transaction path.

Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

## Where rows become tuples

| option | outcome |
|---|---|
| A replica's own logical decoding | A replica applies merged batches, on several connections, so its WAL has neither the transactions nor their order. Its slots would die with it, and `wal_level = logical` costs every apply. |
| The dispatcher decodes the log | It would need the engine's format, the schema, and an output function for every built-in type in Java, on the event loops that serve clients. |
| The origin logs text tuples | Every commit would pay for them. |
| A thread in a replica's agent decodes the log, and the dispatcher relays bytes | Chosen. The engine's format stays in the engine. |

Binary images contain only built-in types and enums, whose binary form is the label. So their text depends on no schema, and
any server can format a value years later with `concat($1::type)`. Integers, text, `bool`, `uuid` and `jsonb` are formatted in
Java. Other images are text already. The decoder is sequential, blocking code on its own thread: it nests a second read of the
log inside a transaction, which callbacks would have obscured.

The output is deterministic, so the position (version, number of changes) lets another replica continue inside a transaction.

## Where the schema of a past version comes from

| option | outcome |
|---|---|
| The replica's current catalog | Wrong for any consumer that is behind a schema change. |
| A held snapshot for each slot | It prevents pruning, and dies with the replica. |
| The origin logs the definitions, and the slot stores those at its position | A new step in the writeset, and a copy of the schema in the certifiers for each slot. |
| The applier records the changed definitions in a table | Chosen. It commits with the schema change, and every backup and rebuild copies it. It costs nothing without DDL, and one query for each schema change without a publication. |

A definition is valid from (version, number of DDL commands), because a transaction can write rows between its commands. It
describes only its own table, and the decoder resolves ancestors and publications. Otherwise the confined change of a partition
root would have to rewrite the rows of partitions that it has not locked.

The decoder stops at the replica's applied version. That gives it the definitions, and a version that no replica can apply
never reaches a consumer. A version that one replica has applied can still be skipped later, so each acquisition of a slot
compares the consumer's position with the decisions that are new to the slot.

## Large transactions

Their parts precede the commit record, and a consumer can start in between.

| option | outcome |
|---|---|
| Keep the parts in memory, or spool them | Unbounded memory, or a file for each stream, and a restart position in the slot. |
| Read them from the replica's table of parts | It deletes them after the commit. |
| Read the log again at the commit record | Chosen. No state. If the stream has started after the first part, it searches backward. |

Debezium resumes by the LSN of a change. A version has 65,536 LSNs, which lasts 44 years at 100,000 versions per second. The changes
of a large transaction take the LSNs of their parts, so they stay distinct.

## Publications and the privilege

Publications are native, because subscribers, `pg_dump` and `psql` query their catalogs. That had three consequences:

- The server refuses `DELETE` in a published table without a replica identity, also for the applier. I foresaw this for
  rewrites and for a writeset that is older than the publication. I missed that the trial of each schema change runs an empty
  `DELETE`, so `CREATE TABLE` without a key was refused. The comparison with one server found it.
- `FOR ALL TABLES` includes the agent's tables. My first fix gave them `REPLICA IDENTITY FULL` always, which a test of the
  import noticed. They now get it with the first such publication.
- `FOR ALL TABLES` needs a superuser, so the agent removes the clause and sets the flag, as it does for `BYPASSRLS`.

`REPLICATION` is stored in a table of the agent. The native attribute would let a client drop a replica's own slots, and on
PostgreSQL 15 only a superuser could then change that role's password.

## What is refused

The log has net changes, and no old row for an update that keeps the key. A changed key is a deletion and an insertion, so a
publication of only some operations would show rows that PostgreSQL hides. `REPLICA IDENTITY FULL` on a table with a key needs the
old row. Both would need a flag in the capture of rows, which is on the transaction path: for such tables, skip
`StepBuilder.pairUpdates` and the `RETURNING` clause. Row filters need no such flag, but an evaluation of each row by the server.

## Measured

The figures are in [the manual](../docs/change-stream.md#measured). The first version met the goal of 24,000 transactions per
second, so nothing was tuned. The subscriber's one apply worker is the limit with both publishers.

The cost of a live consumer to commits is not established. One run, on a host that was busy with CI, alternated an on-sale without
and with `pg_recvlogical`, which synchronized its output file on the cluster's disk. The overall p99 was 13.6, 14.8 and 28.1 ms
without it, and 24.7, 31.2 and 32.5 ms with it. The lag was at most 1 s. A possible cause is that the stream makes a lazy replica
apply eagerly. A second run without the synchronization did not get cores in time.

A later run had `pg_recvlogical` write to memory, on 10 cores with 3 replicas and 3 certifiers. `pgbench -N` committed 500 transactions per
second, in alternating windows of 6 s.

| consumer | p50, ms | p99, ms |
|---|---|---|
| None | 4.4, 3.8, 4.2, 5.4 | 20.4, 9.3, 9.8, 12.4 |
| Live | 3.9, 2.9, 4.2, 5.9 | 10.0, 10.0, 11.7, 13.3 |
| Stopped with `SIGSTOP` | 3.7, 4.5, 4.5, 4.5 | 8.4, 9.4, 11.4, 14.6 |

At this load no delay exceeds the noise. The stopped consumer's 0.7 MB probably fit in the buffers. At 2,000 per second, on a busier
host, the cluster was saturated with and without a consumer (p50 of 104 to 1,028 ms), so the cost at peak load remains unknown.
