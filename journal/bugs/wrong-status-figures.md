# Five status figures were wrong

Found by a model that watched the status page.

| symptom | cause | fix | test |
|---|---|---|---|
| A client's conflict also counted as retried. | `ConflictRecovery` counted before the retry's outcome. | It counts at the end of the batch. | `FailureTest.countsNoConflictAsRetriedIfTheClientGetsOne` |
| 57P03 at login was not counted. | The timeout of `Handshake.fetchCredentials` recorded no metric. | It records a refusal. | `operator_failed_logins_are_not_counted.py` |
| The headline was normal although every transaction failed. | An undocumented minimum of one error per second | It is deleted. | `ClusterHealthTest` |
| Conflicts showed "None" after a dispatcher restarted. | `renderConflicts` ignored gaps in the history. | The page has a notice for them. | `StatusPageTest` |

The first three tests were seen to fail without their fixes. The cost is one list for each batch that loses a conflict.

**Open.** A conflict can count for an equally named table of another schema, because `VersionVector.qualifyName` and
`ClusterTraffic.mergeUnqualifiedNames` guess the schema. A replica's error would have to name the table. No fix was attempted.
`operator_conflict_counts_for_other_schema.py` is the expected failure.
