# An autocommit nextval ran twice at READ COMMITTED

Found by a model that ran ActiveRecord's test suite.

**Symptom.** A new sequence returned 2, 4, 6, and a query that drew 5,000 values got `40001` at every retry. At snapshot isolation the same
happened while all tables were leased.

**Cause.** The statement has no table, so it leased nothing and followed no lease. Its writeset references the sequence. The dispatcher took
any table in a writeset from outside the lease for a hidden write, and the certifier refuses every name while all tables are leased.
The first report blamed the plan for unknown tables; the statement's tables were known, and empty.

**Fix.** A writeset with only references is certified from any replica. A draw follows a lease of all tables. If an autocommit batch
cannot move home for another reason, its session starts the next execution there.

**Cost.** A lease of all tables now drains the open transactions that have only drawn a value.

**Test.** `test_autocommit_nextval_runs_twice.py`.
