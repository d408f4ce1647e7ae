# An import omitted an enforced unique index and the connection limit

Found by a model that tested the operator's tools.

**Symptom.** A timed-out `CREATE UNIQUE INDEX CONCURRENTLY` left an invalid index that rejected duplicates. After the import, the cluster
accepted them. The database's connection limit was lost too, and the check listed neither.

**Cause.** `pg_dump` and the comparison omit invalid indexes. Nothing read `datconnlimit`.

**Fix.** The import refuses such an index, because the table may already have duplicates. The check lists other invalid indexes, and the
limit, which a cluster does not support.

**Not covered.** An index that becomes invalid after the check, while an online import follows its source.

**Test.** `ImportTest`.
