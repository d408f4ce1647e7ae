"""Statements that do not conflict with the load of another partition wait for it, and get 55P03.

Promise: docs/sql.md says that TRUNCATE and ATTACH PARTITION conflict only with writes to their partition, and that
  partitions are truncated concurrently.
Trigger: a transaction has truncated one partition and is still running. Other sessions have a lock_timeout.
Expected: all commit, as on one server and with c1b740d.
Cause: Batch.listTreeLocks takes the tree's lock exclusively for ATTACH PARTITION.
"""

import concurrent.futures

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute

SCHEMA = """
    CREATE TABLE sales (day int) PARTITION BY LIST (day); CREATE TABLE sales_3 (day int);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1); CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2)"""
STATEMENTS = ["DO $$BEGIN TRUNCATE sales_2; END$$", "ALTER TABLE sales ATTACH PARTITION sales_3 FOR VALUES IN (3)"]


@known_issue("SQLSTATEs, where None is success: .*'55P03'", race="the load may end before the other statements begin")
@pytest.mark.cluster(dispatchers=1)
def test_attach_waits_for_partition_load(cluster):
    cluster.execute(SCHEMA)
    loader, other = cluster.connect(), cluster.connect()
    execute(other, "SET lock_timeout = '1s'")
    execute(loader, "BEGIN; TRUNCATE sales_1")
    execute(loader, "INSERT INTO sales_1 VALUES (1)")
    load = concurrent.futures.ThreadPoolExecutor().submit(try_execute, loader, "SELECT pg_sleep(6); COMMIT")
    sqlstates = {sql: try_execute(other, sql)[1] for sql in STATEMENTS}
    sqlstates["load"] = load.result(60)[1]
    assert not any(sqlstates.values()), f"SQLSTATEs, where None is success: {sqlstates}"
