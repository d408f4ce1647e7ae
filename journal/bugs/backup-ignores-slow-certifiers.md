# `backup` failed if the certifiers needed over 1 s to list their base backups

Found by a model that tested the operator's tools.

**Symptom.** A backup into a new directory exited with "back up to a new directory".

**Cause.** `BackupWriter` took a timeout of `collectOffers` as proof that no base backup exists. So did the check that
no base backup includes a version that is to be skipped.

**Fix.** Both retry with a doubled timeout until a majority has answered. The fifth attempt accepts any answer, and
fails without one.

**Cost (reasoned).** The commands wait up to 31 s if only a minority of the configured certifiers answers.

**Tests.** `operator_backup_ignores_slow_certifiers.py`, `ImageConnectionTest`.
