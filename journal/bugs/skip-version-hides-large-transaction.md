# skip-version showed no row of a large transaction

Found by a model that tested the operator's tools.

**Symptom.** The output had one line, from which no operator could redo the work.

**Cause.** The rows are in earlier versions than the commit record that fails.

**Fix.** `FailedCommitDescriber` reads the stored parts once, before the engine reports the failure.

**Test.** `operator_skip_version_hides_large_transaction.py`.
