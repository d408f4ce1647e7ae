# DDL conflicts by partition

## Problem

Conflict keys and versions name a partition or inheritance tree by its root. DDL on one member therefore took the root
exclusively, and aborted the writers of all others. The dispatcher used to hide part of that with cluster-wide locks of the tree,
which made DDL wait for [truncations](bugs/parallel-restore-omits-partition.md) and for
[`COPY`](bugs/ddl-aborts-copy-into-partition-root.md). Four tests still showed a wait or an abort that one server does not have.
Those locks went with the fences, and `PartitionLoadTest` then lost its loads to `CREATE INDEX` on a sibling again.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Restore the locks of the tree | A paused `COPY` blocks all DDL of the tree, or is aborted by a timer. |
| Lock the whole tree natively, at the end of the statement | Two index builds on different partitions deadlock, and one repeats its work. A loader can be the victim. |
| Exempt every writer at home from the root's check | A writer at snapshot isolation needs that check for DDL between its snapshot and its first write. |
| **Take each locked member under its own name** | Writers already reference those names, for truncations. |

This option was once rejected because it needs a proof, for each command, that it reads no other partition. The backend's lock
list is that proof. The lease adds the rest: a statement that changes no row references no member, and only a native lock makes it wait.

`MemberLocks` keeps the root's name in these cases:

| case | reason |
|---|---|
| The tree is not leased | See above. `DROP INDEX` now resolves its table, and leases it. |
| The transaction also changes rows of the tree | An exclusive member records no keys, and a foreign key needs those of deleted rows. |
| It locks every member that has rows | One access is cheaper. |
| It commits a concurrent index | The change group exempts writers only under the root's name. |

## What else had to change

- **New keys.** A unique index, or `ALTER INDEX ... ATTACH PARTITION` without any table lock, changes the conflict keys of a
  partition. That now invalidates only its writers, unless a foreign key references the tree: such a check names no member.
- **Two changes of siblings** both changed the root's name, so a long index build lost to each short one. The root's version
  still rises, for the analyses, but without a conflict key.
- **The root of an inheritance tree** has rows itself, under the name `schema.table (only)`. Writesets from before its first child
  lack that name, so that child aborts its open writers once.
- **Closed tables.** I expected certification to be all. But the commit of DDL closes its tables at home, and aborted every running
  request with a lock in the same tree. It now compares the relations and modes of the two lock lists.

## Tests

`PartitionLoadTest`, and four tests in `bulk_loads` that were expected failures.
