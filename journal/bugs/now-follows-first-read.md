# `now()` is later than a transaction's first reads (open)

Found by a model that tested the core. c1b740d has it too.

| | |
|---|---|
| Symptom | At `READ COMMITTED`, a job read the new sales, and stored `now()` as its progress. It never read a sale that began between the two statements. |
| Cause | The leading deterministic reads ran as transactions of their own, on any replica. The backend's transaction began with the first other statement. Those reads also kept no table locks. |
| Failed attempt | Commit 63678bd8 deleted the shortcut. A model that retested it found that `now()` still followed a replayed read, and three new bugs. A move had to repeat the leading reads, so 15 of 874 ordinary transactions got `40001` without a fault (0 of 821 before). `ADD COLUMN` aborted readers, and 40 of 220 idle readers lost their backends. It was undone. |
| Under the lease | No read is detached. A transaction starts at home and never moves, so the failed attempt's causes are absent. Predicting which transactions use the time was rejected: `CURRENT_TIMESTAMP` cannot be set, so each wrong prediction would be a `40001`. Checking that the tables are unchanged misses a sale that commits while the backend begins. |
| Tests | `test_now_follows_detached_read.py`, with an expected failure without the lease |
