"""Statements that do not conflict with the load of another partition must not wait for it.

Trigger: a transaction has truncated one partition and is still running. Other sessions have a lock_timeout.
Cause: ATTACH PARTITION took a cluster-wide lock of the tree.
"""

import concurrent.futures

import pytest

from support.sql import execute, try_execute

SCHEMA = """
    CREATE TABLE sales (day int) PARTITION BY LIST (day); CREATE TABLE sales_3 (day int);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1); CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2)"""
STATEMENTS = ["DO $$BEGIN TRUNCATE sales_2; END$$", "ALTER TABLE sales ATTACH PARTITION sales_3 FOR VALUES IN (3)"]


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
