# An import omitted changes of `pg_catalog` without a finding

Found by a model that tested the operator's tools.

**Symptom.** The source had added `unaccent` to the configuration `english`. After the import, a search missed its row.

**Cause.** `pg_dump` omits that schema, and the check listed only its privileges.

**Fix.** The check compares the built-in text search objects with those of its own engine. Other mappings are refused. Other dictionary
options are only listed, because a major version can change them too, and a refusal would have no remedy. So are the objects that a superuser
has added to the schema. It costs three queries.

**Test.** `test_import_omits_catalog_changes.py`.
