# The owner could not `SET ROLE` to an imported role

**Found** by a model that ran `ImportFromClusterTest` on PostgreSQL 18.

**Cause.** Since version 16, a role's creator becomes a member without the options `INHERIT` and `SET`. The import copied that membership
of the owner, and its own `GRANT ... WITH ADMIN OPTION` left these options unchanged.

**Fix.** That `GRANT` also names `SET`. For `INHERIT`, see [import-changes-inherit-option.md](import-changes-inherit-option.md).

**Not changed.** By the code, a former superuser also keeps the options of a membership that it had in the source. That statement is part
of the fingerprint of an online import, so a change would make an import that is in progress report changed roles.

**Test.** `ImportFromClusterTest`, with `LAZYREP_POSTGRES_BIN` set to version 16 or later.
