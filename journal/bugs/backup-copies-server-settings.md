# A restore used the settings of the backup's source

Found by a model that tested the operator's tools.

**Symptom.** After `ALTER SYSTEM SET log_directory` on an attached server, `restore` could not start its server.

**Cause.** An image has the configuration files of its data directory.

**Fix.** `PostgresServer` replaces all four before the first start on an image. Omitting them from new images would not
have repaired existing backups.

**Test.** `operator_backup_copies_server_settings.py`.
