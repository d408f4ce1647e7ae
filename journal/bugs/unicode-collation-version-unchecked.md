# The version of the collation unicode was not checked

Found by a model that tested the operator's tools.

**Symptom.** A replica served after an ICU upgrade, although a key had `COLLATE unicode`.

**Cause.** The used collations came from `pg_depend`, which has no rows for pinned objects.

**Fix.** `list_used_pinned_collations` searches columns, types, partition keys and stored expressions.

**Cost (reasoned).** From PostgreSQL 16, each schema change scans those catalogs.

**Test.** `operator_unicode_collation_version_unchecked.py`.
