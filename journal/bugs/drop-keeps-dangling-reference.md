# `ALTER TABLE` hid the conflict of the scan for dropped references

Found by a model that listed the exemptions from certification.

| | |
|---|---|
| Symptom | A migration altered a table with a `regdictionary` column and dropped an extension, after another client had stored a reference to it. The replicas showed different ids. |
| Cause | The scan relied on its `SHARE` lock, but only a relation's first lock counted, and that of `ALTER TABLE` is exempt. |
| Fix | The scan leaves a query's lock, as [a table copy](add-checked-column-reverts-commits.md) does. Taking the lowest version of all lock events was rejected: every lock is reported again at the end, so no DDL would be exempt. |
| Cost | That migration gets `40001`, as it did without the `ALTER TABLE`. |
| Test | `test_drop_keeps_dangling_reference.py` |
