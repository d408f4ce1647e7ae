# A rolled-back `ALTER SEQUENCE` made values repeat (open)

Found by a model that tested the core. c1b740d has it too.

| | |
|---|---|
| Symptom | After the values 1 to 10, a transaction ran `ALTER SEQUENCE ... MAXVALUE 10 CYCLE` and `nextval`, and rolled back. The sequence then repeated values. |
| Cause | On one server, `ALTER` gives the sequence new storage, which a rollback discards. Here it keeps the shared counter. |
| Failed attempt | Commit b195140c made the sequence private before such a wraparound, as after `RESTART`. A model that retested it found that `ROLLBACK TO` then repeated a value, so it was undone. |
| Rejected | Making it private at every `ALTER`, or at a later `setval`. Other replicas draw from the old counter until the commit, and the new counter would repeat their values in an ordinary migration. |
| Other forms | After `ALTER`, a rollback also keeps a `setval`, and by the code a draw with a reversed increment. |
| Test | The expected failures `isolation_wraparound_outlives_rolled_back_alter.py` and `isolation_setval_outlives_rolled_back_alter.py` |
