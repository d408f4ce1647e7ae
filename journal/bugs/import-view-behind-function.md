# A materialized view that reads another through a function was stale after a cutover

Found by a model that tested the operator's tools.

**Symptom.** The source refreshed both views during an online import. In the cluster, the outer one counted sold seats as free.

**Cause.** The order of the refreshes came from `pg_depend`, which omits what a function reads.

**Fix.** The copy first makes all changed views unpopulated. Reading one too early then raises the error on which
`refresh-view.sql` already computes a missing input.

**Not covered (reasoned).** A function that catches that error, for example with `WHEN OTHERS`, returns its fallback value.

**Cost (reasoned).** The query of such an input runs more than once.

**Test.** The view `summary` in `adoption_materialized_view_is_stale.py`.

That fix caused two regressions, and [another one](import-view-reads-unpopulated-input.md) replaced it.
