# A restore without a base image lost the collation

Found by a model that tested the operator's tools.

**Symptom.** `restore` failed with 42P21 at the first schema change.

**Cause.** The staging database was created with the new cluster's locale.

**Fix.** `LocaleFinder` reads the locale from the log's first schema change, so existing backups restore too. A log without
a schema change has no objects, and gets the new cluster's locale.

**Test.** `operator_restore_ignores_collation.py`.
