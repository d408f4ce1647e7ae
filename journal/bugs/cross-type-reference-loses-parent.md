# A foreign key across types lost its parent row

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | A child was inserted at `READ COMMITTED`. A deletion of its parent at snapshot isolation, on a lagging replica, committed after the lease had ended. |
| Cause | Such a reference has no conflict key, and relies on the search for row locks. At `READ COMMITTED` only the table's lock marker stands for those, which a plain deletion did not take. |
| Fix | A deletion or key change takes the marker if a foreign key references its table across types. |
| Cost | It then conflicts with each concurrent writer of such a child at `READ COMMITTED`. |
| Test | `test_cross_type_reference_loses_parent.py` |
