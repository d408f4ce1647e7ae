# `SET ROLE` makes a block get 40001 after unrelated DDL (open)

Found by a model that tested the fix of [a reused role name](set-role-follows-name-to-other-tenant.md), which introduced it.

**Cause.** The first query replays the block's `SET` statements, which would resolve the role's name again. So the replay is refused after any
global schema change. The fix stays, because the old bug showed another tenant's rows.

**Direction.** Refuse it only after a change of roles, or replay with the role's identity.

**Test.** `test_set_role_aborts_block_after_ddl.py`, an expected failure.
