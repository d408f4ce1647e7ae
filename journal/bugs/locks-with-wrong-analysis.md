# Row locks were routed by an analysis of something else

Found by a model that tested the core. Without a fault, `SKIP LOCKED` gave one seat to two open transactions, and a writer
passed a `FOR UPDATE` lock, whose holder then got `40001`.

| trigger | cause | fix |
|---|---|---|
| `SET LOCAL search_path`, with equally named tables | The analysis assumes the committed settings, so the statement claimed the wrong table. | After a statement with unknown tables, a transaction's locks claim all tables, and its other statements are probed. |
| A function that only the local search path has | The analysis failed, which counted as "locks no rows". | An analysis without tables no longer replaces the `LockProbe`. The probe also finds a named function or view with any locking clause. |
| SQL `EXECUTE` | Only the statement's name was probed. | The text of the `PREPARE` is scanned and probed. It comes from the batch or the session's variables. |
| A parameter declared as an enum | It made the query count as one of the catalog. | Such a query is analyzed, and queries of the catalog are probed. |

**Other users of the analysis (read, not tested).** Freshness moves to the barrier at the first statement with unknown tables, and
`StatementFreshness` remembers one. The result cache, detached reads and groups apply only before a transaction has state.
`Freshness.mayScan` can name the wrong table, which only permits a move, whose results are compared.

**[Limits](indirect-row-lock-stays-away-from-home.md).** A probe does not see a routine that the open transaction has created, nor a clause without `NOWAIT` or
`SKIP LOCKED` in a view below another view.

**Cost (reasoned).** The first use of such a statement waits for a probe, and each use is tokenized once more. A transaction that
calls a user function or sets its role, and then locks rows, homes all tables. A probe ignores schemas, so a name that equals that
of a locking function or view sends a statement home.

**Tests.** In `HomeReplicaTest`: `aLockClaimsAllTablesAfterAPossibleChangeOfNameResolution` and
`anExecuteClaimsTablesOnlyIfItsPreparedStatementLocksRows`. In `RowLocksTest`: `nowaitAndSkipLockedSeeTheLocksAtHome`,
`aLockingClauseWithoutAnAnalysisWaits` and `aFunctionWithAnEnumParameterSeesTheLocksAtHome`.
