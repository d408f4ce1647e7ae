# A session kept a role that it had given up

Found by a model that tested the clients. `SET ROLE NONE` had no lasting effect for a login with a default role, and
`SET LOCAL ROLE` outlived a transaction that also ran `RESET ALL`.

`SettingTracker` dropped `role = none` from the session as if it were the default. It now does so only if neither a
startup parameter nor a stored default names a role. `RESET ALL` erases the journal of assignments, after which the current
role was journaled as a session-level value. The tracker now reads the journal before each `RESET ALL`, and a local setting
tells which of those readings a savepoint has left in effect.

The cost is three more statements for `RESET ALL` (reasoned). The tests are `RolesTest.sessionLeavesItsDefaultRole` and
`SessionStateTest.keepsOnlyTheSessionLevelRoleAcrossResetAll`.

A model that retested the fix found two regressions. `SET role FROM CURRENT` ran without the session's role, like any lone
role change, and so stored the login role. It now keeps the role. `RESET ALL` after a routine's `SET ROLE` got `0A000`,
because the tracker journaled a local assignment of its own. It now restores the role's erased entries instead, which saves
one statement. The tests are `keepsTheRoleThatIsSetFromCurrent` and `keepsTheRoleOfARoutineAcrossResetAll` in
`SessionStateTest`.
