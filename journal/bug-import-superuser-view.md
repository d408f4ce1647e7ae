# A superuser's materialized view failed an import after the whole copy

Found by a model that tested the import.

**Symptom.** `--check` accepted the source, and the import ended with "permission denied".

**Cause.** The role lost `SUPERUSER` and received nothing instead. The check restores no `REFRESH`.

**Fix.** A former superuser becomes a member of the ordinary roles, except where that would form a cycle, so it keeps
their owners' access to tables. The check refuses a view whose owner would still have no privilege on a relation that it
names. It does not inspect routines, and forced row security applies to the role.

**Cost (reasoned).** The former superuser keeps more of its privileges than before.

**Tests.** `adoption_superuser_view_fails_import.py`.
