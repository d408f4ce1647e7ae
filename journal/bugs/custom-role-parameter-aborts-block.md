# `SET LOCAL app.role` made a block get 40001 after unrelated DDL

Found by a model that tested the fix of [a reused role name](set-role-follows-name-to-other-tenant.md), which introduced it.

**Cause.** A block that can have taken a role by name is not replayed after a global schema change. The check matched the word `role`
anywhere in a `SET`.

**Fix.** The word does not count after a dot. As a value it still does, which only costs a retry.

**Cost.** None. **Test.** `test_custom_role_parameter_aborts_block.py`.
