# Five status figures are wrong

**Found** by a model that watched the status page. **Open.** Another model traced the causes by reading, and built no fix.

| symptom | cause | proposed fix |
|---|---|---|
| A conflict counts for another schema's table. | `VersionVector.qualifyName` and `ClusterTraffic.mergeUnqualifiedNames` guess the schema. | Take it from the session's analysis, and keep the bare name without one. |
| A client's conflict also counts as retried. | `ConflictRecovery.tryRecovery` counts before the replay's outcome. | Count after it. |
| 57P03 at login is not counted. | The timeout of `Handshake.fetchCredentials` records no metric. | Record a refusal. |
| Conflicts show "None" after a dispatcher restarts. | `renderConflicts` ignores gaps in the history. | Show a notice for them. |
| The headline is normal although every transaction fails. | `ClusterHealth.MIN_ERRORS_PER_SECOND` | Delete that threshold. |

**Test.** `operator_failed_logins_are_not_counted.py`, an expected failure, covers the third.
