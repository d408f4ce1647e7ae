# A routine with an exception handler passed a table lock

Found by a model that retested [the fix for table locks](table-lock-released-before-commit.md).

**Symptom.** A transaction locked a table of holds, held a seat and ran DDL. A routine that had waited for the lock
found no hold with `SELECT INTO STRICT`, and sold the seat in its handler of `no_data_found`.

**Cause.** The check reads the waiter's locks at the end of its run. The rollback of the subtransaction had released them.
`ROLLBACK TO` in the message of a query had the same effect.

**Fix.** A run that [can have released a lock](../snapshots-and-locks.md#locks-that-a-rollback-releases) counts as a waiter
for every table that the holder has locked but not created. The gaps that the first fix lists remain.

**Cost.** Such a run is repeated even if it uses other tables, and gets `40001` if it cannot move. A routine with a handler
that only slept, after `SELECT now()`, got that error.

**Test.** `CommitInPlaceTest.waiterThatReleasesItsTableLockSeesACommitThatIsNotInPlace`
