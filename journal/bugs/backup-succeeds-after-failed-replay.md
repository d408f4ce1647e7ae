# `backup` succeeded although a replica had failed to replay its log

Found by a model that tested the operator's tools.

**Symptom.** Only one replica could apply a version. Until `accept-version`, `backup` exited with 0, and its directory did not restore.

**Cause.** `backup` read only `UNREPLAYABLE_VERSION`. A failing replica cannot raise that counter, because it also permits the copy of a suspect peer.

**Fix.** After it has written the directory, `backup` asks the replicas for repeated apply failures, and exits with 1 for one in the copied log.

**Cost.** `backup` waits three seconds for an unreachable replica. It also exits with 1 while a replica fails for a reason of its own.

**Not covered.** A replica that does not answer, or that has restarted and has not failed twice again.

**Test.** `operator_backup_unrestorable_after_rebuild.py`.
