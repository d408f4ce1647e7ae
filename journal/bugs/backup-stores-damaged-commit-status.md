# A compared base backup stored a zeroed page of `pg_xact`

Found by a model that tested the journal's unproven items.

**Symptom.** The page was zeroed on disk while the server had it in memory. `backup` exited with 0, and `restore` failed with 55000.

**Cause.** These files have no checksum, and the comparison queries the running server.

**Fix.** `CommitStatusVerifier` collects the transactions that had ended before the image's checkpoint and have no status in the copied bytes.
If the server knows that one has committed, the image fails as for a corrupt page. Only a crash leaves such transactions, so there are few.
Asking about every transaction would also find a commit that a flipped bit has turned into an abort, but there can be 200 million. That is not covered.

**Test.** `test_backup_stores_damaged_commit_status.py`.
