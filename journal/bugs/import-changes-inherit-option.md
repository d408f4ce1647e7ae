# An import applied another role's policy to the owner

Found by a model that retested the fixes of the import.

**Symptom.** After a move between clusters on PostgreSQL 18, a restrictive policy for a role that the owner had created hid the owner's rows.

**Cause.** The [fix that lets the owner `SET ROLE`](imported-membership-lacks-options.md) also set `INHERIT TRUE` on imported memberships.

**Fix.** The `GRANT` omits `INHERIT`, so an imported membership keeps that option.

**Test.** `ImportFromClusterTest`, with `LAZYREP_POSTGRES_BIN` set to version 16 or later.
