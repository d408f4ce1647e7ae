# The slot functions checked the login role

Found by a model that tested the guards. If the login had `REPLICATION`, a tenant's role could drop a slot, after `SET ROLE` or in
its `SECURITY DEFINER` function. An administrator's wrapper for a role without the attribute got `42501`.

The check ran in a `SECURITY DEFINER` function, which cannot see its caller. The functions now go through a view, which passes
`current_user`, as the signals do. That has no cost.

`SET log_min_duration_statement` still checks the login. The dispatcher answers it, and does not know the role inside a transaction.
No routine can set it, and a client that can send it can also send `RESET ROLE`.

The test is `roles/test_slot_functions_check_login_role.py`.
