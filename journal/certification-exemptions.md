# When certification is skipped

## Problem

A model listed 17 places that skip or narrow certification, and 10 scans of the agent. Eleven bugs came from six of them. Each inferred from a
statement's kind or words that a lock protects the transaction, and the effects were lost commits and tickets that were sold twice.

## A leading table lock

| option | verdict |
|---|---|
| Delete the exemption | Two holders of `SHARE` would conflict, and a holder of `SHARE ROW EXCLUSIVE` would lose to each new reference of a child table. Not built. |
| Compare the applied version after the lock with the snapshot's | The waiter's reply can precede that of the holder's commit, so the version can be too low. With a pipelined query, any commit would refute it. Not built. |
| Ask the server whether it has a snapshot | No command tells that without taking one or failing. |
| A shared table mode in the certifier | Certifiers of two releases would give different verdicts. |
| **Record on the connection whether any request can have taken the snapshot, and compare two lock lists** | Built: `SnapshotUse`, `LeadingLocks`. |

The backend lists its locks before the first query and at the end. Each leased table then gets one of three treatments.

| the lists show | certified |
|---|---|
| Only leading locks, which exclude row lockers wherever the transaction can have written or locked a row | Nothing |
| Leading locks that admit row lockers, or any use of other members of the tree | Its row keys, and other table locks |
| A later lock that excludes writers or maintenance, a rollback that can have released a leading one, DDL or `TRUNCATE` | Every access since the snapshot |

## The exemptions

| exemption | what checks its premise now |
|---|---|
| The certifier omits the tables that the home names | The epoch and the lease, as before. Logged entries must keep their verdicts, so the origin checks the rest. |
| A leading lock | **New**: the lock lists above. The inference from statement kinds is deleted. |
| `READ COMMITTED` under the lease | The analysis or the backend's lock list, and the lease. **New**: views have names there. |
| Advisory and weak locks; a transaction without an id | The lock grant's version, the lock list, and a query for the id. Unchanged. |
| DDL sees the latest rows | The lock list shows every query. **New**: the agent's scans leave a lock too. A table may be leased after it was locked: the grant must be applied first, and an earlier foreign write would have aborted the holder. |
| One `ADD COLUMN` | The catalogs show no constraint, index, rewrite or copy. Unchanged. |
| Nobody else uses a new relation | **Deleted**: its creation is an access, and DDL refuses a table that is newer than its snapshot. |
| Views, sequences, indexes and types have no name | **Deleted** for views. Sequences have their own keys, types conflict globally, and an index counts as its table. |
| An exclusive access covers the row keys | **New**: only while that access is certified in full. |
| A write covers its row's lock | **Deleted** for the tables of locking clauses. |
| DDL under a lease of all tables takes a read lock unchecked | **No check.** It concerns only plain readers that commit first, and so precede the DDL. An explicit lock references the table itself. |
| A lock of some members spares the tree | The lock list. **New**: the catalogs must show that no parent's own definition has changed. |
| `VALIDATE CONSTRAINT` | The exclusive access of the constraint's creation. Unchanged. |
| The members of a concurrent index's group | The certifier's versions of that group. Unchanged. |
| DDL has waited for this writer | The lock list of the DDL. Unchanged. |
| Writesets without a common key have shared no lock | The keys, which **now** include the markers of skipped and written rows. It matters only if a backend dies during its commit, which no test forces for these markers. |
| An empty lease refuses nothing | The order of the log. Unchanged. |

| scan | what checks its premise now |
|---|---|
| A copy after a rewrite or `CREATE TABLE AS` | The server's rewrite event, or the table's absence from the catalog. **New** for a rewrite: the trial's row count. |
| A copy without a rewrite | **New**: it is a query, and the trial counts the rows. |
| A copy after `REFRESH` | The schema keys of the view. Unchanged. |
| Dropped references | **New**: it is a query. A materialized view cannot be locked. One attempt to store a dropped id with a concurrent `REFRESH` did not succeed. |
| References in a copied table | As its copy. |
| The rows after `TRUNCATE` | The file is new, so they are the transaction's own. Unchanged. |
| A bulk `COPY` | Its row count. Unchanged. |
| DML that returns its rows | A check after each concurrent schema change. Unchanged. |
| Row locks in the WAL | The lock list and the catalogs. **New**: it also runs under a table lock that admits row lockers. |
| The catalogs at the end of DDL | **New**: `40001` for a table that is newer than the snapshot. |

The lock markers still depend on the text of code: whether a transaction can reach a locking clause, whether it can update a row or upsert with a
condition, and whether a trigger can skip its row. My first version missed a locking clause in a policy, and a trigger that returns `NEW` for only some
deletions (`test_unseen_lock_has_no_marker.py`). A policy that locks only through a view or a routine is untested. The alternative is a search of the WAL at each such commit.

## Wrong guesses

- I expected a name for views to be enough. The test of all kinds of DDL showed that a writer at `READ COMMITTED` with known tables left no access
  of its view, so a migration that had waited for it copied the old rows. Such a writer now references its views.
- I took a parent's new row in `pg_class` for a change of its definition. See [that bug](bugs/writer-skips-parent-trigger.md).

## Measurements

Four clients inserted through a view, at either level, in autocommit or in transactions of 50 ms. Beside them ran a checked `ADD COLUMN`, a
replacement of the view, or a switch with a copy. All 20 migrations committed at the client's first attempt, within 0.5 s. No writer got an
error, and no row was lost. The cost of lock markers in a load with both levels was not measured.

## Tests

`test_lock_count_insert_sells_once.py` draws 160 pairs of sellers. `test_ddl_keeps_rows_of_awaited_writer.py` runs 28 migrations in two schedules.
