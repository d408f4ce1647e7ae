# No role could use PL/pgSQL after an import

Found by a model that tested the operator's tools.

**Symptom.** If the source had revoked `USAGE` on the language from `PUBLIC`, `CREATE FUNCTION`, `DO` and
`CLUSTER ... USING` got 42501, and no client could grant it.

**Cause.** The import restored the privileges on languages, which belong to the agent.

**Fix.** It omits them like those in `pg_catalog`, and the check lists each restricted language.

**Cost.** Every role of the cluster may use that language.

**Tests.** `ImportTest`.
