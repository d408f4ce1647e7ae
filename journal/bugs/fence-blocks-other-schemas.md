# DDL blocked the writers of every table with the same name

Found by a model that tested access control.

| | |
|---|---|
| Symptom | While a role truncated and loaded its own `staging.seats`, or a temporary `seats`, updates of `public.seats` waited 10 s. |
| Cause | A fence had only the last part of a name, and preceded any resolution or privilege check. |
| Fix | A replica first resolves the names (`TableLookup`), with the search path and role of the open backend. Only permanent tables that a role of the login may lock get a fence, under their qualified name. `FenceReferences` adds the batch's own `SET search_path`, and omits the tables that the transaction has created. The lookup also gives the wait a `lock_timeout` from `set_config`. |
| Limits | If the same batch changes its role, or its search path other than by `SET`, an unqualified name fences every such table that the login may lock. A change inside a function of the same batch is not seen. A missed fence costs a retry. |
| Cost (reasoned) | One more barrier and one lookup for each batch with DDL, `TRUNCATE` or `LOCK TABLE`. The log has a new lock name. |
| Test | `RowLocksTest.aFenceCoversOnlyTheResolvedTable`, `RowLocksTest.aRoleWithoutPrivilegesTakesNoFence`, `guards_fence_blocks_other_schemas.py` |
