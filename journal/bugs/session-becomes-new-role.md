# A session became the next role with its name

Found by a model that tested the guards. After `DROP ROLE` or a renaming, and a `CREATE ROLE` with the old name, an open
session read the new role's tables without having known its password.

A session knew its role only by name, and each new backend logged in with that name. Object ids differ between replicas, so
`CREATE ROLE` now logs a random key. `SessionState.user` is that key, which therefore also identifies cached results and
the owner of a listed session. A replica looks up the current name for each new backend. The statements of a dropped role's
session get `28000`. Older and imported roles have their first name as their key.

The target of `SET ROLE` was still kept by name, which was [a bug of its own](set-role-follows-name-to-other-tenant.md).

The cost is one table, `assigned_role_keys`. The test is `RolesTest.sessionNeverBecomesANewRoleWithItsName`.
