# Three forms of embedded `ALTER TABLE` differ from PostgreSQL (open)

**Found** by the model that fixed [the order of actions](embedded-alter-order.md), with random statements.

| statement | embedded | PostgreSQL |
|---|---|---|
| A new `CHECK` names a column that a later action adds | `42703` | succeeds |
| Two actions change the type of one column | succeeds | `0A000` |
| A column of a table with a view changes, and the view does not read it | `0A000` | succeeds |

None loses data. No fix was attempted.

**Test.** `sql_embedded_alter_table_outcome_differs.py`, an expected failure.
