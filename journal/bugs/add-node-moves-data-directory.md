# `add-node` moved a prepared data directory

Found by a model that retested the fixes of the operator's tools.

**Symptom.** `add-node replica` failed if the data directory was an empty mount point. It replaced a symbolic link with a directory on another disk.

**Cause.** To [discard a removed replica's data](skipped-version-returns-with-added-replica.md), it renamed any existing path.

**Fix.** It moves the contents, if any, to `removed-…` inside the directory, after it has locked the directory and checked its identity.

**Test.** `operator_skipped_version_returns_with_added_replica.py` covers the link. A mount point requires root.
