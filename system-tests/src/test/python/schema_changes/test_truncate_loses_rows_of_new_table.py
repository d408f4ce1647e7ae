"""A transaction that copies and then truncates a table must not lose the rows that were committed with the table's creation.

Trigger: after a job's snapshot, another transaction creates a table or a partition and fills it. The job copies and truncates it.
Former cause: the creating writeset had no access under the new table's name, so the truncation found no conflict.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute_all, retry_transaction, try_execute_all

SCHEMA = """
    DROP TABLE IF EXISTS archive, job_runs, payments, payments_2027;
    CREATE TABLE archive (id int, amount int);
    CREATE TABLE job_runs (started_at timestamptz);
    CREATE TABLE payments (id int, amount int) PARTITION BY RANGE (id);
    CREATE TABLE payments_2026 PARTITION OF payments FOR VALUES FROM (0) TO (100)"""
NEW_TABLE = ("CREATE TABLE payments_2027 (id int, amount int)", "INSERT INTO payments_2027 VALUES (100, 50)")
LOADS = {
    "table": ("BEGIN", *NEW_TABLE, "COMMIT"),
    "table_as": ("CREATE TABLE payments_2027 AS SELECT 100 AS id, 50 AS amount",),
    "partition": ("BEGIN", "CREATE TABLE payments_2027 PARTITION OF payments FOR VALUES FROM (100) TO (200)",
                  "INSERT INTO payments VALUES (100, 50)", "COMMIT"),
}


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def check_archiving(cluster, load):
    with contextlib.closing(cluster.connect()) as job, contextlib.closing(cluster.connect()) as loader:
        retry_transaction(job, SCHEMA)
        execute_all(job, "BEGIN", "INSERT INTO job_runs VALUES (now()) RETURNING started_at")
        execute_all(loader, *load)
        sqlstate = try_execute_all(job, "INSERT INTO archive SELECT * FROM payments_2027", "TRUNCATE payments_2027", "COMMIT")
        assert sqlstate in (None, "40001")
    rows = [cluster.retry_transaction("TABLE archive UNION ALL TABLE payments_2027", replica=replica) for replica in (1, 2)]
    assert rows == [[(100, 50)]] * 2, f"payments by replica: {rows}, outcome of the job: {sqlstate or 'committed'}"


@pytest.mark.parametrize("load", LOADS)
def test_archiving_keeps_rows_of_new_table(running_cluster, load):
    check_archiving(running_cluster, LOADS[load])


def test_control_with_separate_insertion(running_cluster):
    check_archiving(running_cluster, NEW_TABLE)
