# One object id named different objects on different replicas

The project's notes knew that ids differ. A model that tested applications found three wrong answers from it:

- `pg_advisory_xact_lock('tickets'::regclass::int, show_id)` had one holder per replica, and shows were oversold.
- SQLAlchemy cached a table's id, listed another table's indexes on the next pooled connection, and dropped them.
- After its replica had failed, asyncpg decoded a row with the field names of another table.

## Cause

Each server takes ids from its own counter, which rollbacks, temporary objects and TOAST values advance too.
A session kept to one replica only for a while, and a pool or a lock spans sessions.

## Fix

After each DDL step, the applier renumbers the new relations and types in the catalogs (`object-ids.sql`,
`renumber.sql`). The step carries the first id, and each object, in the order of names, takes the next unused one.
The trial apply runs the same code and compares the printed expressions with the origin's.

Older logs carry no ids. Until a replica has applied a step with one, an object's id is a hash of its current name.
That state is the same whether a replica was upgraded in place, restored from a backup or built from the log.
Arrays, composite values, ranges, `regclass` and `regtype` store ids, so the upgrade rewrites the tables that have
them, and compares their text before it commits.

| alternative | why not |
|---|---|
| Advance all counters to an agreed value | This was done for types, and is removed. A counter cannot go back, and other backends take ids in between. |
| One replica for every statement that exposes an id | Not built. SQLAlchemy's cache outlives its connections, so a failover would still give wrong answers. A trigger can lock `TG_RELID` in any write. |
| Translate ids in messages | Not built. Catalog queries pass them as ordinary numbers. |

The server's caches assume that ids never change. Replaying the rename of an enum first failed with "type with
OID does not exist", and passed once a domain or range was renumbered together with its base type. `renumber.sql`
describes two more such cases, for new relations and their indexes.

## What remains

- Indexes, constraints, routines, schemas, roles and enum values still have the ids of one replica. An index that is
  built concurrently could be renumbered only under an exclusive lock of its table.
- Inside the transaction that creates it, an object has a provisional id.
- After 2^30 local ids, a server's counter enters the range of the assigned ones. If one of its own objects then
  holds exactly the id of a new one, that replica assigns another id, and nothing reports it. The same holds if a large
  transaction wants the id of an object that is dropped while it is applied early.

## Cost

Reasoned: a statement that creates a relation or a type scans the catalogs that it has written, on every replica.
The first start after the upgrade takes as long as the rewrites. Ids follow the order of creation only within a
cycle of 11.6 days. The settings of a DDL step have one more key.

## Tests

`ObjectIdTest`, and the three scripts `apps_k12_*.py`.
