# `TRUNCATE` in a routine after a leading lock lost a row

Found by a model that tested locks.

| | |
|---|---|
| Symptom | A job locked `archive`, copied `tickets` and truncated it in a `DO` block. A sale after its snapshot was in neither table. |
| Cause | One leading lock exempted every exclusive access, unless a routine had the word `lock`. |
| Fix | `LeadingLocks` compares the backend's locks before the snapshot with those at the end, for each table. See [the design](../certification-exemptions.md). |
| Cost | A transaction with a leading `LOCK TABLE` reads its locks twice, without another round trip. |
| Test | `test_truncate_in_block_loses_row.py` |
