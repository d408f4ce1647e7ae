# Imported objects of a predefined role ran as a superuser

Found by a model that tested the import.

**Symptom.** After an import into PostgreSQL 15, a `SECURITY DEFINER` function of `pg_monitor` ran as a superuser, and a
view of `pg_read_all_data` bypassed row security.

**Cause.** Before PostgreSQL 16 the agent makes the predefined roles superusers, so that `CREATEROLE` cannot grant them.
That assumed that they own nothing.

**Fix.** The check reads the owner column of every catalog, and refuses each object of such a role. Clusters that were
imported earlier are not changed.

**Cost (reasoned).** Such a source needs an `ALTER ... OWNER` first, or a cluster on PostgreSQL 16 or later.

**Tests.** `adoption_predefined_owner_becomes_superuser.py`.
