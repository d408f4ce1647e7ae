# A skipped version returned through the backup of an unreachable certifier

Found by a model that tested the operator's tools.

**Symptom.** A follower had stored a base backup that included the version, and was paused during `skip-version --without`. A replica
was later rebuilt from that backup, and served the skipped row.

**Cause.** The command looked for such a backup only on the certifiers that answered.

**Fix.** Every certifier must answer. The logged backups alone would not do, because a certifier stores a backup before it logs it.

**Cost.** A certifier that is down must be started first, if necessary with an empty disk.

**Test.** `test_skipped_version_returns_with_backup.py`.
