# Object ids from the log, final at creation

## Problem

Format 4 [renumbered new objects](bugs/object-ids-differ.md) when replicas applied their DDL, from an id that came from the origin's clock.
An id that the creating transaction stored, or that its driver cached, was wrong after the commit. Constraints, triggers, enum values and
concurrently built indexes kept local ids, and an upgrade needed a manual call.

## New objects

| option | outcome |
|---|---|
| Choose the id before the command | Not built. Only `pg_upgrade` may, in binary upgrade mode. The server's counter only moves forward, and all backends share it. |
| A block of ids for each replica | Not built. Ids would not follow the order of creation, in which the server checks indexes and scans inheritance children. |
| **Renumber in the origin's event trigger, with one draw from a certifier counter for each command** | No later statement sees the local id. The step logs each id under a hash of the object's identity. |

A trial that rolls back no longer renumbers, so a statement is still renumbered twice on its origin. It also waits for one log entry.
The machine was too loaded for a measurement of DDL latency.

The counter starts at 2,075,000,000, above the clock's range, so it needs no minimum from a replica, and a dispatcher can draw from it too.
After 72 million ids they exceed 2^31, as on any old server.

The server remembers some facts of the current transaction by the old id:

- `COPY FREEZE` needs a table that is new. The origin therefore truncates it once, with its triggers hidden, and then points its
  catalog rows back at the former files, which only a commit would delete. At first it truncated only an empty table without a referencing
  foreign key, so two cases got `55000`. A rewrite would copy the rows of every `CREATE TABLE AS`, and was not built.
- A value that is added to an existing enum must stay unusable, because the origin always rolls back and an index could keep it.
  So only the replicas renumber it.
- Wrong guess: that a trial needs no renumbering at all. On PostgreSQL 18 it got `55P04` for a value added to a new enum.

## Concurrent index commands

The server commits a concurrent build's id before any hook can change it, and two ids for one file would have different
extension locks. So renumbering needs the table's exclusive lock.

| option | outcome |
|---|---|
| Take it in the applier, at the logged commit | It aborts the table's open transactions. It remains the fallback, and the path of a replica that has missed the build. |
| **Change the catalog rows first, and lock only for the commit, with a short timeout and retries** | `ConcurrentIndexTest.abortsNoWriter` passes, whose four writers never retry. |
| Log `REINDEX`, with new ids | Not built. A replica that has missed it needs no rebuild, only the same id. |
| **Give the rebuilt index its old id** | `REINDEX` then has no effect that the log could lack. A row in `pg_depend` remembers the id, because the server moves it to the new index, and it survives renames and crashes. |

Wrong guess: that only new objects need a placeholder for their old id. A replica that builds the index at the commit failed with
"deleted while still in use". The rule is now that this transaction has written the relation's row.

`CLUSTER ... USING` used to log its mark afterwards, so intact replicas differed meanwhile, and `verify` could not compare it. It is now logged
first. The cost is that a failed `CLUSTER` outside a transaction block leaves the mark.

## Roles and the code of extensions

A role is renumbered by a call behind `CREATE ROLE`, when only memberships can hold its id.

An extension's routines and operators are renumbered with its types. I expected the stored expressions to prevent that, but only a few
fields of a tree hold such an id. They keep their local ids if the script stores one in a constant, or builds an index with one of its
operator classes, whose cache is never invalidated.

## Objects of older formats

| option | outcome |
|---|---|
| A replica submits a renumbering after the upgrade | Not built. It races with the first clients, and adds versions to a restored log. |
| Rebuild all replicas from one | Not built. It would equalize every id, but copies the whole database to each replica, and an attached server needs an operator. |
| **Derive the id from the current name, until the first DDL of format 5** | It needs no log entry, and replicas may be at different versions. At a start it takes no locks, so 10,000 views fit a small lock table. |

Without locks, autovacuum stored statistics under an old id, which a test found. A start therefore ends the workers after that commit.

An [earlier attempt](bugs/object-ids-differ.md#failed-attempts) included all types, and failed because stored arrays and composite values hold their ids.
This one changes no stored value, and so omits those types, and enum values.

Routines, operators, roles and most enums were added later. Each has references that no foreign key of the catalogs lists:

| kind | other references | omitted, by reasoning |
|---|---|---|
| Routines and operators | Fields of stored expressions | Those of operator classes and ranges, whose caches are never invalidated |
| Enums | The header of each array in `pg_statistic` and `attmissingval`, which is patched. Extended statistics, which are deleted. | Those under an array column, a domain or a range |
| Roles | Each `aclitem`, `pg_shdepend`, and the agent's keys and functions | All, beside an attached server: a local role can have sessions there |

A derived id is used again when an old log drops an object and creates another with its name. That rules out domains, whose cached
scale corrupted values in the earlier attempt. For the same reason an enum never gets the id of a row type. A role's id follows its name only
until format 5 renames one, because sessions are open from then on.

**Why the rest needs new rows.** A stored array, composite value or range has its type's id in its header, and the server refuses to compare two
with different ids. An enum value is stored as its id, also in each index. Two replicas with different ids therefore have different rows, and no
change of the catalogs makes both valid under one id. All replicas but one must rewrite those tables, which is the attempt that failed, or be
copied. A copy needs no new code: an import into a new cluster makes one.

## What remains

- The objects that [docs/sql.md](../docs/sql.md#catalogs-and-object-ids) lists.
- A role that a routine creates. PostgreSQL has no event trigger for `CREATE ROLE`, and no other hook of SQL runs between two statements
  of a routine, so nothing can change the id before the next one reads it.
- A value that is added to an existing enum. The server refuses its use by its old id. After a renumbering it would accept it, and the
  origin's rollback would leave index entries whose comparison fails.
- `verify` compares only ids from the log, because a difference in the others cannot be repaired without a rebuild.
- Reasoned: once a server's own counter has reached the cluster's range, a local object, such as a TOAST table, can have the id of a new one.
  The origin then draws again. Another replica keeps its local id for the new object, logs a warning, and `verify` reports it.
