# A materialized view was stale after an online import

Found by a model that tested the import.

**Symptom.** A view that the source had refreshed during the import still listed a sold seat as free.

**Cause.** Logical decoding omits `REFRESH`, and the import only printed a reminder.

**Fix.** Each refresh changes the `xmin` of the view's row in `pg_class`. Before it closes the source, and again
afterwards, the cutover refreshes the changed views in its copy, and commits their rows in batches. The replicas do not
run the query, which could give each of them other rows. As after an offline import, a view can be newer than the
source's.

**Cost (reasoned).** A view that the source refreshes in the last moments is refreshed while the source is closed,
within the timeout. The work directory has one more record.

**Tests.** `adoption_materialized_view_is_stale.py`, with a concurrent refresh, a dependent view of two batches and an
unpopulated view.

## Retest

Found by a model that tested this fix.

The cutover failed if the source had refreshed a view from another one, and had then made that input unpopulated again.
The input's version was unchanged, so the copy had no rows for it. The copy now populates such an input within the
transaction that refreshes the view.

**Test.** `adoption_emptied_input_view_prevents_cutover.py`.
