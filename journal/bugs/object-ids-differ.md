# One object id named different objects on different replicas

**Status.** This page describes format 4. [Object ids from the log](../object-ids.md) has replaced its design, and lists what is still open.

The project's notes knew that ids differ. A model that tested applications found three wrong answers from it:

- `pg_advisory_xact_lock('tickets'::regclass::int, show_id)` had one holder per replica, and shows were oversold.
- SQLAlchemy cached a table's id, listed another table's indexes on the next pooled connection, and dropped them.
- After its replica had failed, asyncpg decoded a row with the field names of another table.

## Cause

Each server takes ids from its own counter, which rollbacks, temporary objects and TOAST values advance too.
A session kept to one replica only for a while, and a pool or a lock spans sessions.

## Fix

After each DDL step, the applier renumbers the new objects in the catalogs (`object-ids.sql`, `renumber.sql`): all
kinds that have a type such as `regclass`. A role gets its id directly after `CREATE ROLE`. The step carries the first id, and
each object, in the order of names, takes the next unused one. Indexes keep the origin's order instead, because it decides which of two
violated constraints an error names.
The trial apply runs the same code and compares the printed expressions with the origin's.

No id is used twice: a table lists the assigned ones, and a trial takes its ids from the local counter.

Relations and schemas from before format 4 get their ids when an operator calls `renumber_relations` (`old-object-ids.sql`).
That is one logged schema change, which changes only catalog rows. Its trial refuses what a replica could not apply, so it cannot
keep a database from opening. It is not automatic, because it locks every such relation.

## Failed attempts

A model that tested the first version found two faults of its design.

- It reused the id of a dropped object. Backends keep cache entries by id, so the applier rounded the values of a new
  domain to the scale of a dropped one.
- It also renumbered the objects of older releases, to a hash of their names. Arrays, composite values, ranges and
  `regclass` store ids, so the upgrade rewrote those tables. That evaluates users' expressions and reads their values
  from text: several valid databases did not open, and one got a wrong index. Replaying an old log also reused ids, and
  once made the server panic. That part was removed.

| alternative | why not |
|---|---|
| Advance all counters to an agreed value | Older releases did this for types. A counter cannot go back, and other backends take ids in between. |
| One replica for every statement that exposes an id | Not built. SQLAlchemy's cache outlives its connections, so a failover would still give wrong answers. A trigger can lock `TG_RELID` in any write. |
| Translate a lock key that equals a local id | Not built. A constant key can equal such an id, and `(id << 32) + n` does not. |
| Renumber a concurrently built index at its commit | Not built. Open transactions have it under its old id, so that needs an exclusive lock. Two ids for one file would have different extension locks. |
| Give a concurrent build an assigned id from the start | Not built. The command takes its id from the counter and commits it before any event trigger can change it. |
| Translate ids in messages | Not built. Catalog queries pass them as ordinary numbers. |

## What remains

- In an upgraded cluster, the types, routines and roles from before the upgrade keep the ids of each replica, so a driver can
  still decode wrongly after a failover. An import into a new cluster ends that.
- Reasoned: if the applier repeats a transaction after an error, it uses the same ids again. A range type whose
  difference function that transaction has created can then fail in that backend, until the replica restarts.
- Constraints, triggers, enum values and the routines and operators of extensions still have the ids of one replica.
- So does an index after `CREATE INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY`, until the next `renumber_relations`.
  `apps_advisory_lock_on_concurrent_index_id.py` shows that, and is expected to fail. Its id is lower than those of the table's
  other indexes, so a row that violates it and another one gets its error, and a new foreign key prefers it to an equal one.
  A model that tested the fix showed both (`sql_concurrent_index_is_checked_first.py`, an expected failure). The fix stays, because a lock with two holders is worse.
- Inside the transaction that creates it, an object has a provisional id.
- After 2^30 local ids, a server's counter enters the range of the assigned ones. If one of its own objects then
  holds exactly the id of a new one, that replica assigns another id, and nothing reports it.

## Cost

Reasoned: a statement that creates such an object scans the catalogs that it has written, on every replica.
Each such object leaves one small row for ever. Ids follow the order of creation only within a
cycle of 11.6 days. The settings of a DDL step have one more key.

## Tests

`ObjectIdTest`, `apps_advisory_lock_on_other_object_ids.py`, and the three scripts `apps_k12_*.py`.
