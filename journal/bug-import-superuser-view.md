# A superuser's materialized view failed an import after the whole copy

Found by a model that tested the import.

**Symptom.** `--check` accepted the source, and the import ended with "permission denied".

**Cause.** The role lost `SUPERUSER` and received nothing instead. The check restores no `REFRESH`.

**Fix.** A former superuser becomes a member of the ordinary roles, except where that would form a cycle, so it keeps
their owners' access to tables. The check refuses a view whose owner would still have no privilege on a relation that it
names. It does not inspect routines, and forced row security applies to the role.

**Cost (reasoned).** The former superuser keeps more of its privileges than before.

**Tests.** `adoption_superuser_view_fails_import.py`.

## Retest

Found by a model that tested this fix.

| symptom | cause | fix |
|---|---|---|
| A superuser's view and `SECURITY DEFINER` function silently skipped rows. | The new membership replaced "permission denied" with the rows that a forced policy admits. | If any policy would apply to a former superuser, it joins no role that has access to a table with row security. The check then refuses the view, and the function gets `42501`. |
| A view that names a table only in a `regclass` constant was refused. | `pg_depend` lists such a table too. | The check considers only the view's range table. |

A former superuser that has its own privilege on such a table, as the owner or by a grant, is still subject to the
policies. The import lists only that it loses `SUPERUSER`. `adoption_superuser_is_subject_to_own_policy.py` shows this,
and is expected to fail.

**Tests.** `adoption_superuser_view_loses_rows.py` and `adoption_regclass_constant_refuses_view.py`.
