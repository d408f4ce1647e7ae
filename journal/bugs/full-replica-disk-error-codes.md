# A full replica disk gave errors that clients do not retry

Found by a model that tested durability under load.

**Symptom.** A large transaction got 58030, and once a `CREATE TABLE` got 0A000, although another replica had space.

**Cause.** A failed write of the spool file, and any storage error in the trial of a schema change, were reported as errors of the statement.

**Fix.** Both give 40001, like the server's other storage errors.

**Test.** `suspected_full_replica_disk_errors_not_retryable.py`. It does not force the error in the trial.
