# An enum value from an extension's update sorted wrongly

Found by a model that followed a lead of a code review. The script had only `ALTER TYPE tier ADD VALUE 'bronze' BEFORE 'silver'`, and
`'bronze' < 'silver'` was false on every replica.

**Cause.** PostgreSQL compares two even ids of enum values directly. A renumbered value got an odd id only if the command tag was `ALTER TYPE`.

**Fix.** A value gets an even id only if the same command has created its type, and the server has given it an even id. The origin chooses the
ids, so older log entries keep theirs. A value that is already wrong stays so.

**Cost.** None was expected or measured.

**Test.** `object_ids/test_extension_update_missorts_enum_value.py`
