# A new column cannot have a default that reads a custom parameter (open)

Found by a model that tested clients.

**Symptom.** After `SET app.tenant = '7'`, `ALTER TABLE ... ADD tenant int DEFAULT current_setting('app.tenant')::int`
gets `0A000`. Nothing is committed. Adding the column with a constant, and then `SET DEFAULT`, works.

**Cause.** The trial evaluates the default in the applier, which lacks the parameter (`42704`).
`record_missing_values` would replace the value only afterwards.

**Options, none of which was built.**

| option | why not |
|---|---|
| Add the parameter to the step's settings | PostgreSQL cannot undefine it: `current_setting(name, true)` then returns `''` instead of NULL, also after a rollback and `RESET ALL`. In the applier, a later default or check that casts that value would fail, where it works today. |
| Let the trial use `run_unchecked_ddl` | That replaces only user functions, and not `current_setting`. |
| Replace the default in the statement by its value, and restore it afterwards | It looks right, but needs a parser for column definitions, and must also cover the defaults of domains. |

**Test.** The expected failure `sql_default_from_custom_setting_refused.py`.
