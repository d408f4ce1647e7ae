# A read-only LOCK TABLE ended an online import

Found by a model that tested the import.

**Symptom.** The import reported a client's write, and dropped its slot and files.

**Cause.** A table lock commits a writeset without changes, and the import took every conflict for a write.

**Fix.** After a conflict the import reads the log since its last commit. If no version there has changes, it repeats
the writeset with the later snapshot.

**Cost (reasoned).** One more small synced file for each batch, with the log's position.

**Tests.** `adoption_read_only_lock_ends_import.py`.
