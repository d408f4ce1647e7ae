# SET ROLE followed a reused name to another tenant

Found by a model that tested the guards. A pooled connection had run `SET ROLE tenant_1`. The administrator renamed or dropped that
role, and gave the name to another tenant. The session then read the new tenant's rows. One server keeps the role's id.

The session's settings had only the name, which each backend resolved again. [An earlier fix](session-becomes-new-role.md) accepted
that, because the login could take the new role anyway. That is no protection if the login is a member of every tenant.

The setting journal now records the id that the name had at the assignment. The agent turns it into a *binding* (`RoleDirectory`),
which travels with the settings, and each backend takes the role by its local id. A startup option or a stored default is bound
at the login. The binding is also a part of the keys of the dispatcher's caches.

- It holds the role's key, because the ids of roles from before 0.2.0 differ between replicas. A role of the same transaction has
  no key before the apply, but its id is already the logged one, so the binding holds that.
- After a drop, each statement gets `42501` until a transaction begins with `SET ROLE` or `RESET ROLE`. One server runs such a
  session with the privileges of `PUBLIC`, but a backend cannot take a role that does not exist.
- A role that a routine creates gets its final id only at the commit. If the same transaction takes it, it is still kept by name.
- No message changed. An earlier replica ignores the entry, and a binding counts only beside the name that it was made for.

A renaming of the current role also no longer fails the session's statements. The cost is one map lookup for each transaction.

A model that tested this fix found two more paths by name. A replay repeats the text of `SET ROLE`, so it now counts as different
if a global schema change has followed the original: such a transaction gets `40001`. A routine's `RESET ROLE` takes the backend's
own reset value, so it gets `0A000` at once if that is not the session's initial role.

The tests are `roles/test_set_role_follows_name_to_other_tenant.py` and `roles/test_role_is_resolved_by_name_again.py`.
