# A cluster served the data of an import that had reported a failure

Found by a model that tested the import.

**Symptom.** The import exited with "start the cluster first", and the cluster then had its rows.

**Cause.** A timeout of the submitted `Seed` command was reported as a plain failure.

**Fix.** The import prints the version before it submits the command. After a timeout it says that the outcome is
unknown, and how to find and verify it. A submitted command cannot be withdrawn without a quorum. The image has been
compared with the source by then.

**Cost (reasoned).** None.

**Tests.** `suspected_failed_import_seeds_cluster.py`.
