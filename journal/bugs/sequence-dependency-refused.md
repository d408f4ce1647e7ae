# A partition of a table with a serial column got 0A000

**Found** by a model that tested DDL on PostgreSQL 18.6. `PARTITION OF`, `LIKE ... INCLUDING ALL` and `INHERITS` failed if the
parent had a serial column and the statement was traced, which any routine with dynamic SQL causes.

**Cause.** The [check for sequences that dynamic SQL reads](../indirect-values.md) assumed that only a query takes `ACCESS SHARE` on a
sequence. That server also takes it when it records a dependency, such as that of a copied default.

**Fix.** The check also requires that the sequence's scan counter has risen since the trace started. A cursor scans at its first `FETCH`,
which is traced. A `WITH HOLD` cursor scans at the commit, so the lock alone still suffices in a transaction that has declared one.

**Failed attempt.** The lock alone sufficed beside any named portal. The check itself runs in one, and so do the statements of some drivers.

**Cost (reasoned).** Each start of a trace reads one counter per sequence. Such DDL is still refused beside a new `WITH HOLD` cursor.
A read that counts no scan in this backend, by `ctid` or in a parallel worker, is no longer detected.

**Test.** `IndirectValuesTest.acceptsDdlThatDependsOnASequence`, on PostgreSQL 18.
