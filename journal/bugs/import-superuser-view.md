# A superuser's materialized view failed an import after the whole copy

Found by a model that tested the import.

**Symptom.** `--check` accepted the source, and the import ended with "permission denied".

**Cause.** The role lost `SUPERUSER` and received nothing instead. The check restores no `REFRESH`.

**Fix.** A former superuser becomes a member of the ordinary roles, except where that would form a cycle, so it keeps
their owners' access to tables. The check refuses a view whose owner would still have no privilege on a relation that it
names. It does not inspect routines.

**Cost (reasoned).** The former superuser keeps more of its privileges than before.

**Tests.** `adoption_superuser_view_fails_import.py`.

## Retest

Found by a model that tested this fix.

| symptom | cause | fix |
|---|---|---|
| A superuser's view and `SECURITY DEFINER` function silently skipped rows. | The new membership replaced "permission denied" with the rows that a forced policy admits. | A former superuser gets `BYPASSRLS`, and other roles keep it. The attribute allows no write that bypasses capture, and the log now carries it. |
| A view that names a table only in a `regclass` constant was refused. | `pg_depend` lists such a table too. | The check considers only the view's range table. |

**Failed attempt.** The first fix withheld the memberships that gave access to such a table. A former superuser that
owned the table, or had a grant on it, still got filtered rows.

**Tests.** `adoption_superuser_view_loses_rows.py`, `adoption_superuser_is_subject_to_own_policy.py` and `adoption_regclass_constant_refuses_view.py`.
