# A handover ignored the plain writers of the old home

Found by a model that tested locks, from a lead of the design review.

**Symptom.** A writer ran on the home before its table was leased. The home handed over, and `NOWAIT` and `SKIP LOCKED` returned the writer's
row. If its dispatcher was idle until the lease had ended, it committed beside a later holder of that row, and both sold.

**Cause.** Only transactions under the lease prevented a handover. The next epoch inherited the table without a drain, and without an entry
in the history of grants, from which an idle dispatcher learns of a lost lock.

**Fix.** A home asks its engine for the writers of its leased tables before it yields. A new epoch inherits no grant: it releases the tables,
drains them and logs them again. That also covers a takeover.

**Cost.** A change of the home needs one drain and two more log entries before the first lock. The drain takes 2 s if a dispatcher is paused or
cut off from the new home. A transaction that needs the home beside such a writer must move, or gets `40001`.

**Tests.** `test_handover_ignores_writer_at_home.py`, `LeaseEpochTest.writerAtADeposedHomeLearnsOfItsLostLock`.
