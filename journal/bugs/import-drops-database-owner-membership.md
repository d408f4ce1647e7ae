# An import dropped the source owner's membership in `pg_database_owner`

Found by a model that tested the operator's tools.

**Symptom.** A policy for `pg_database_owner` no longer applied to the source's owner, which counted no rows. The check listed nothing.

**Cause.** The membership is implicit, so `pg_auth_members` lacks it. It passes to the cluster's owner, and cannot be granted.

**Fix.** `copy-owner-privileges.sql` adds the source's owner to those policies, and repeats the grants for it.

**Not kept.** Ownership of the database and of the objects of `pg_database_owner`, default privileges for that role, and the result of
`pg_has_role`. The check lists the lost ownership.

**Test.** `ImportTest`.

A model that retested the fix found that a `NOINHERIT` owner of PostgreSQL 15 gained those policies and privileges. They are now copied
only if the owner had them in the source: `adoption_noinherit_owner_gains_policies.py`.

**Open.** `adoption_database_owner_loses_ownership.py`, an expected failure, shows the lost objects and default privileges.

| option (reasoned, not built) | why not |
|---|---|
| Keep the source's owner | The cluster's owner needs the database, and its own rights as the member of `pg_database_owner`. |
| Give the objects to the source's owner | `SECURITY DEFINER` routines and views would run with all privileges of that role. |
| Copy the default privileges | That is half of the bug, and the copy of the grants has already given one role too much. |
