# FETCH from a locking portal returned an internal column

Found by a model that tested the import. SQL `FETCH` from a driver's named portal of `SELECT ... FOR UPDATE` had one
more column.

**Cause.** The agent adds a column to capture the rows, and removed it only from the results of Execute.

**Fix.** A statement that is bound to a named portal gets no column, and is captured by triggers and the WAL. No
attempt failed.

**Cost** (reasoned, not measured). Writes and locks through named portals take the slower capture.

**Tests.** `suspected_fetch_returns_internal_column.py`.
