# A role on one attached server failed every base backup

Found by a model that tested backups.

**Cause.** `DefinitionKind` compared every role of the server.

**Fix.** It compares the database's owner and the roles that have a key from the log. It omits the other roles, their
settings, their privileges on the database, and memberships in them.

**Not covered.** A local grant on a replicated schema or table is still a difference. A logged role without an assigned key
is not compared: see `verify-ignores-imported-roles.md`.

**Test.** `operator_monitoring_role_prevents_backups.py`.
