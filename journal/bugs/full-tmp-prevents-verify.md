# `verify` omits a replica with a full /tmp

**Found** by a model that retested the fix in `full-tmp-keeps-home.md`, which caused it. `verify` waited for its whole timeout,
excluded a replica that could not write reply files, and exited with 1.

**Cause.** Such a replica is not up, although it serves and applies. `ReplicaVerifier` treated every replica that is not up as recovering.

**Fix.** If failing calls are a replica's only problem, its status detail contains `NodeStatus.CALL_FAILURE_PREFIX`, and the verifier
compares it. A new field was rejected, because it would change the message version.

**Other uses.** Base backups, rebuild sources and `skip-version` test `isServing`, which the fault does not clear. `cluster up`, an
import's wait for the replicas and a cutover still require a replica that is up, and print the cause.

**Test.** `durability_full_tmp_keeps_home_in_service.py` runs `verify` during the fault, and failed without the fix.
