# A read passes `LOCK TABLE`, and its transaction sells a held seat

Suspected for sessions that are fixed to a replica. The model that reproduced it found it in ordinary sessions too.
A model that tested the core found it after a change of the home, and after an election.

**Symptom.** A client locks a table of holds, finds a seat unsold, and holds it. Another finds no hold, and inserts into a table of sales.
Both commit, at either isolation level.

**Cause.** The lock exists on one replica, and a leading read at `READ COMMITTED` [runs anywhere](now-follows-first-read.md).
A writeset listed the tables that were only read only if a statement had unknown tables.

**Fix.** Each table has a second name in certification (`ReadLocks`). A writer references it for each table that it has only read.
Only a lock in `ACCESS EXCLUSIVE` mode without DDL or `TRUNCATE` takes it exclusively. Certifiers, formats and messages are unchanged.

| who would starve | remedy, which safety does not need |
|---|---|
| A holder at snapshot isolation | It fences the second name too. If it cannot, as in a routine, the client's retry takes the fences before its snapshot (`RetryFences`). |
| A holder at `READ COMMITTED` | For a minute after a holder's `COMMIT`, transactions on its replica lock that table for their leading reads. |
| A writer with a leading read | For a minute after its loss, the session's leading reads run in their transactions. |

**Cost.** With one holder and three sellers in loops for 3 s, no seat was sold twice. At `READ COMMITTED`, a run had at most one `40001` of the
holder, and three of the sellers. At snapshot isolation, a holder that locks in a routine or after `SELECT now()` lost every second attempt, and
sellers that start with `SELECT now()` lost 48 of 58. Beside `SHARE ROW EXCLUSIVE`, a run had 0 to 2 errors, and 1 before the fix.

| failed attempt | result |
|---|---|
| Certify every table that a writer has read, under the table's own name. | Certification has one mode for all strong locks, so 3 of 20 holders of `SHARE ROW EXCLUSIVE` got `40001`. One server commits all. |
| Run the leading reads at home while all tables are homed. | A `LOCK TABLE` after the read still did not wait. |

**Retest.** Another model found that `ROLLBACK TO` reopened the hole, and four regressions. Its patches correct the first and three of those:
retry fences went to an unrelated transaction, a slow reader starved, and a holder aborted the reader that it had waited for. Each has a script, and none had a second retest.
The fourth stays, because the double sale was worse: `isolation_partition_lock_aborts_other_reader.py`. So does the cost in
`isolation_read_lock_gives_40001.py`, and by reasoning the starvation of a slow reader at `READ COMMITTED`.

**Open** (`isolation_reader_passes_other_table_locks.py`). The fix does not cover a holder that also changes the schema or truncates the table, the embedded engine, or a
write of no row beside a lock in a mode that allows readers.

**Tests.** `isolation_reader_passes_table_lock.py`, and in `ReadCommittedTest`, `writerConflictsWithTableLockThatItsReadHasPassed` and
`tableLockConflictsWithWriterWhoseLeadingReadPrecedesIt`.

**Under the lease.** A holder with DDL or `TRUNCATE` takes the read lock's name if it has leased that name or all tables. Without that
condition, DDL would lose to every writer that has read the table. A write of no row references the table's own name.
