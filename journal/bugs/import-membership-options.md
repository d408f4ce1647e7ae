# An import lost the options of a membership with two grantors

Found by a model that tested the import.

**Symptom.** A role lost `ADMIN` on a role that it had created and then granted to itself.

**Cause.** Each row of `pg_auth_members` became a `GRANT` by one grantor, so the last replaced the others.

**Fix.** One `GRANT` has every option of the membership's rows.

**Cost (reasoned).** The grants can no longer be revoked separately.

**Tests.** `adoption_import_merges_role_memberships.py`.
