# A transaction with DDL releases its row locks before it has committed (open)

Found by a model that started two knex migration runners together.

**Symptom.** At `READ COMMITTED`, the waiter gets the lock, reads the old history and repeats the migration. One of the two gets `40001`.
Nothing commits twice.

**Cause.** `TransactionFinisher.submitChanges` rolls the holder back before the trial and the certification.

**Not attempted.** The trial needs the locks that the holder has, so the agent would have to keep the waiters back instead.

**Test.** `isolation_ddl_commit_releases_row_lock_early.py`, an expected failure.
