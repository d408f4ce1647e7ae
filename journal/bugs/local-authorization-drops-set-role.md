# A local session_authorization ended SET ROLE for good

Found by a model that tested the guards. After `SET ROLE tenant`, one transaction called
`set_config('session_authorization', login, true)`. If the database had any routine with `SET ROLE`, all later transactions ran as
the login, and read every tenant's rows.

The server resets `role` with each assignment of `session_authorization`. Only the syntax `SET SESSION AUTHORIZATION` was journaled
as a change of `role`, so `SettingTracker` took the changed value for a routine's session-level assignment. The forms
`SET session_authorization = ...` and `RESET session_authorization` had the same mistake.

`SettingChange` and `set_config` now journal every form under `role`. That has no cost.

The test is `roles/test_local_authorization_drops_set_role.py`, which compares 16 forms with one server.
