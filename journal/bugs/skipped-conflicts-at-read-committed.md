# Certification at READ COMMITTED skipped conflicting commits

Found by models that tested isolation and apply.

## Deferrable constraints

**Symptom.** A transaction at home committed rows that violated a deferrable unique, exclusion or foreign key
constraint. It took a conflicting writeset from another replica, and then a commit in place with the same key.

**Cause.** A key is certified from its last holder that committed in place, which also skips the applied writesets
before that. This assumed that a common key implies a lock wait. It does not for a deferrable or lossy key, for
identical rows, or for a reference that is removed before its check.

**Fix.** `LockHistory` keeps the last applied version that can have a key of each table: it wrote the table or one that
references it. A `FOR KEY SHARE` lock that no written row implies now raises the table's version, so that the stream
names it. After such a version, `KeyVersions` skips only exclusive holders, and only in a table with a row key and
immediate, exact constraints. Excluding deferrable constraints after any applied writeset was not built: all of Django's
foreign keys are deferrable, so unrelated traffic would have aborted its transactions.

## Archive jobs

**Symptom.** A job copied a table, another session inserted a row, and the job's `TRUNCATE` or `DROP TABLE` committed.

**Cause.** The table lock was certified from the last commit in place, and plain reads had no version.

**Fix.** `StatementVersions` keeps the version of the first read of each table, and certifies an exclusive lock that
follows a read from there. Before `LOCK TABLE`, it asks the backend which tables it has used without such a lock. The
dispatcher passes on the versions of the reads that ran as transactions of their own.

A model that retested this found that a `LOCK TABLE` in a routine was missed. The backend is now also asked before each
statement whose code has that command or dynamic SQL.

PostgreSQL does not report the order of one statement's locks. So `LockOrder` reads the routines, views and dynamic SQL
of a statement in the order of their calls, and lists the tables that are queried before any lock. Counting every lock in a
routine as following a read was not built: a routine that locks first would get `40001` whenever it had waited.

**Limit (reasoned).** Within one statement, it misses a read whose table name is computed, code in other languages, and a
routine that locks only in its second call. Such a job loses the row, as on one server at this level. A model ran one with a
computed name on a cluster and on a stock PostgreSQL 15: both committed it, and both lost the concurrent row.

## Cost and tests

Reasoned: more `40001` in a table that writers away from home use too, and for a transaction that uses a busy table
before it locks it. `TransactionStart` has a new component. The tests are `commitInPlaceHidesNoAppliedConflict` and
`jobThatReadsAndThenEmptiesATableLosesNoRow` in `ReadCommittedTest`; all 12 cases failed before the fix.
`readAndLockInDifferentRoutinesLoseNoRow` and `isolation_lock_in_nested_routine_loses_row.py` test `LockOrder`. So does
`isolation_merge_before_lock_loses_row.py`, with which a model that retested the first fix showed that it missed `MERGE ... USING`.
