# A routine's `SET ... FROM CURRENT` stored the applier's value

Found by a model that tested clients.

**Symptom.** A routine lost the session's `lock_timeout` and `pg_trgm.similarity_threshold`, and returned other rows.

**Cause.** Replicas repeat the statement with only the settings of `read_ddl_settings`.

**Fix.** `record_routine_settings` adds a step that stores the origin's `proconfig`. The step is plain SQL, so it needs
no new format. Routines that were created earlier keep their values until they are created again.

**Rejected (reasoned).** Giving the applier the session's settings: a client's timeout would apply to committed DDL.

**Test.** `check_routine_stores_current_settings` in `sql_cases_migrations.py`.
