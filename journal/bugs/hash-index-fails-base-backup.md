# A base backup had an intact replica rebuilt after the VACUUM of a hash index

**Found** by a model that tested the check for lost writes, which introduced it. On PostgreSQL 15, the backup reported
"outdated on disk" after a checkpoint, `DELETE` and `VACUUM`, without any fault.

**Cause.** `PageVerifier` assumed that a checkpoint writes every cached page whose LSN exceeds the stored one. That `VACUUM` leaves
a clean page with a newer LSN and the same content.

**Fix.** A page whose LSNs differ is read again in full, and is corrupt only if its content differs too. That costs one query for
each such page.

**Test.** `durability_hash_index_fails_base_backup.py`. `PostgresImageTest` still detects a lost write.
