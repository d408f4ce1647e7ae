#!/usr/bin/python3
"""LOCK TABLE of one partition aborts a writer that has read only another partition.

Promise: S1. On one server the two share no lock, and docs/sql.md names only readers of the locked table.
Trigger: a seller queries the partition holds_1 by name. A holder locks holds_2, and commits first.
Cause: ConflictKeyBuilder.addExclusiveReadLocks and StatementFacts.queriedTables both use the name of the root.
Control: the two tables are no partitions.
"""

from harness import Cluster, run_reproducer
from read_lock_support import SALE_SQL, execute_all, try_execute_all


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE sales (seat int); CREATE TABLE holds (seat int) PARTITION BY LIST (seat)")
        for seat in 1, 2:
            cluster.retry_transaction(f"CREATE TABLE holds_{seat} "
                                      + ("(seat int)" if is_control else f"PARTITION OF holds FOR VALUES IN ({seat})"))
        seller, holder = cluster.connect(replica=1), cluster.connect(replica=1)
        statements = ["BEGIN", "SELECT seat FROM holds_1", SALE_SQL]
        execute_all(seller, *(statements + ["ROLLBACK"]) * 5, *statements)
        execute_all(holder, "BEGIN", "LOCK holds_2", "INSERT INTO holds_2 VALUES (2)", "COMMIT")
        error = try_execute_all(seller, "COMMIT")
    return error is None, f"error of the seller: {error}"


run_reproducer(reproduce)
