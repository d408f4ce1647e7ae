# Identity values after a rollback inside a routine

[Native leases](../native-leases.md) have since replaced the mechanism on this page, and closed its open cases.

Found by two models that retested the identity fixes for partitioned tables.

| effect | cause | state and test |
|---|---|---|
| After a caught failure and an insert into another table, `lastval()` belonged to the first table. | The other table's observation made every state current again. | Fixed with `is_outdated`: `sql_lastval_after_failed_insert.py` |
| The new `UPDATE` trigger drew values. | It assigned the value of a row that had failed. | Fixed with `is_deferred`: `sql_update_trigger_draws_identity.py` |
| `currval` omitted the running outer row. | The first version of `is_outdated` also marked the callers. | Fixed, without a further retest: `sql_currval_after_nested_retry.py` |
| Two rows got one id. | Inferred: the rollback removes the outer row's pending entry. | Open, no attempt: `sql_nested_rollback_repeats_identity.py` |
| A nested `lastval()` returns the outer row's id. | That value is assigned late. | Open, no attempt: `sql_nested_lastval_returns_outer_identity.py` |

About a fifth of 93 random programs with nested inserts and rollbacks differed from PostgreSQL, before and after these fixes.
Not all of them were examined. The cost was not measured.

One of 172 programs is a regression that stays, because the old bug stored a wrong id. It gets `40001` if the expression of a partitioned
row updates that table, and then rolls back the move of a row. It has no test.
