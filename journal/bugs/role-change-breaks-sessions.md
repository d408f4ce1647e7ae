# A change of a role made its open sessions unusable (partly fixed)

Found by a model that tested the guards. After `NOLOGIN`, `REVOKE CONNECT`, a renaming or a revoked membership, the
statements of an open session failed, even `RESET ROLE`.

Each new backend repeats the session's login and `SET ROLE`, under the current privileges. A renamed role is now
[found by its key](session-becomes-new-role.md). A `SET ROLE` or `RESET ROLE` in autocommit now runs without the
previous role. The tests are in `RolesTest`.

**Not fixed.** After `NOLOGIN` or `REVOKE CONNECT`, statements get `28000` or `42501`. After a lost membership, or a
renaming of the role that the session has set, they fail until `RESET ROLE`. PostgreSQL skips these checks only for a
backend that has logged in as a superuser, and a client could return to that role. Storing `LOGIN` for every role would hide
a client's `ALTER ROLE ... LOGIN` from the comparison that replicates roles. Neither was built.
`guards_role_change_breaks_open_sessions.py` shows the rest, as an expected failure.
