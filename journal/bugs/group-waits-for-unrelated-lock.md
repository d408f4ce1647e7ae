# One locked row delayed the same statement on all rows

Found by a model that tested resource limits.

| | |
|---|---|
| Symptom | While a transaction held a hot row for 12 s, the same autocommit update of other rows took 12 s. |
| Cause | `StatementQueue` runs one group of a statement shape at a time, and that group waited for the lock. |
| Fix | A group that is not submitted after 250 ms, or gets a lock or statement timeout, is rolled back. Its members and its queue then run alone. |
| Cost (reasoned) | Groups form again after 500 ms, so each new waiter for the locked row can delay the others by 250 ms, and its own timeouts start that much later. A groupable statement that takes longer runs twice. |
| Test | `ContentionTest.aLockedRowDoesNotBlockTheOtherMembersOfItsGroup`, `guards_group_waits_for_unrelated_lock.py` |
