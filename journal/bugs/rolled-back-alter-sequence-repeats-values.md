# A rolled-back `ALTER SEQUENCE` made values repeat

Found by a model that tested the core. c1b740d has it too.

| | |
|---|---|
| Symptom | After the values 1 to 10, a transaction ran `ALTER SEQUENCE ... MAXVALUE 10 CYCLE` and `nextval`, and rolled back. The sequence then repeated values. So it did after a `setval`. |
| Cause | On one server, `ALTER` gives the sequence new storage, which a rollback discards. Here it kept the shared counter. |
| Failed attempt | Commit b195140c made the sequence private before such a wraparound, as after `RESTART`. A model that retested it found that `ROLLBACK TO` then repeated a value, so it was undone. |
| Rejected | Making it private at every `ALTER`, or at every later `setval`. Other replicas draw from the old counter until the commit, and the new counter would repeat their values in an ordinary migration. |
| Fix | A wraparound, a draw with a reversed increment and a `setval` to an earlier value detach the storage that `ALTER` has created. The agent remembers its filenode, so `ROLLBACK TO` undoes that only together with the `ALTER`. |
| Not covered | A rollback keeps a move forward, which is a gap. The direction of a `setval` is decided one log entry before it takes effect. |
| Tests | `test_wraparound_outlives_rolled_back_alter.py`, `test_setval_outlives_rolled_back_alter.py`, `SequenceLeaseTest.movesBackAfterAlterLastUntilTheAlterIsRolledBack` |
