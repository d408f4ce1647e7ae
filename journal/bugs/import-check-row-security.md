# `import --check` accepted a table that its role could not dump

Found by a model that tested the operator's tools.

**Symptom.** With `FORCE ROW LEVEL SECURITY`, a major upgrade failed in `pg_dump` after the writers had stopped.

**Cause.** The check dumps only the schema.

**Fix.** It refuses each imported table for which `row_security_active` is true, and names `BYPASSRLS` as the remedy.

**Tests.** `ImportFromClusterTest`.
