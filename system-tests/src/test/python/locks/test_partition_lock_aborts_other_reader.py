"""LOCK TABLE of one partition aborts a writer that has read only another partition.

On one server the two share no lock.
Trigger: a seller, which cannot be replayed, queries the partition holds_1 by name.
  A holder locks holds_2, and commits first.
Cause: ConflictKeyBuilder.addExclusiveReadLocks and StatementFacts.queriedTables both use the name of the root.
"""

import pytest

from support.known_issues import known_issue
from support.read_locks import SALE_SQL
from support.sql import execute_all, try_execute_all


@known_issue("error of the seller: 40001")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_partition_lock_aborts_other_reader(cluster):
    cluster.retry_transaction("CREATE TABLE sales (seat int); CREATE TABLE holds (seat int) PARTITION BY LIST (seat)")
    for seat in 1, 2:
        cluster.retry_transaction(f"CREATE TABLE holds_{seat} "
                                  + (f"PARTITION OF holds FOR VALUES IN ({seat})"))
    seller, holder = cluster.connect(), cluster.connect()
    statements = ["BEGIN", "SELECT now()", "SELECT seat FROM holds_1", SALE_SQL]
    execute_all(seller, *(statements + ["ROLLBACK"]) * 5, *statements)
    execute_all(holder, "BEGIN", "LOCK holds_2", "INSERT INTO holds_2 VALUES (2)", "COMMIT")
    error = try_execute_all(seller, "COMMIT")
    assert error is None, f"error of the seller: {error}"
