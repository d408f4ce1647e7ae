"""A base backup does not store a zeroed page of pg_xact.

Trigger: the disk of one of two serving replicas zeroes an older page of pg_xact, which its server still has in memory.
Rows of transactions in that page have no hint bits yet. A base backup of that replica follows.

Former cause: an image checked only files with a checksum, and the comparison queries the running server. `backup` exited with 0,
and `restore` failed with "55000: attempted to delete invisible tuple".
"""

import os

from support.cluster import Cluster
from support.nodes import get_data_directory, get_metric
from support.replicas import execute_on_server
from support.sales_table import PAGE_BYTES
from support.sql import execute
from support.waiting import wait_for_result

ROW_COUNT = 20
# A page of pg_xact has 32,768 transactions.
USE_TRANSACTION_IDS = """BEGIN; DO $$ BEGIN FOR n IN 1..33000 LOOP
    BEGIN INSERT INTO scratch VALUES (n); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; END LOOP; END $$"""


def count_restored_rows(is_page_zeroed):
    with Cluster(replicas=2, dispatchers=1, settings={"backup.interval_kb": 1024, "backup.interval_percent": 0}) as cluster:
        cluster.retry_transaction("CREATE TABLE sales (seat int); CREATE TABLE scratch (id int);"
                                  " CREATE TABLE filler (content text)")
        for seat in range(ROW_COUNT):
            cluster.retry_transaction("INSERT INTO sales VALUES (%s)", (seat,), replica=2)
        cluster.wait_for_replica(1)
        connection = cluster.connect(replica=1)
        execute(connection, USE_TRANSACTION_IDS)
        execute(connection, "ROLLBACK")
        execute_on_server(cluster, "replica-1", "CHECKPOINT")
        if is_page_zeroed:
            with open(f"{get_data_directory(cluster, 'replica-1')}/engine/data/pg_xact/0000", "r+b") as file:
                file.write(bytes(PAGE_BYTES))
        for _ in range(8):
            cluster.retry_transaction("INSERT INTO filler VALUES (%s)", (os.urandom(75_000).hex(),))
        wait_for_result(lambda: get_metric(cluster, "certifier-1", "certifier_retained_version") > 1, "a base backup")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            restore = target.run_command("restore", "--from", backup_directory, check=False)
            assert restore.returncode == 0, f"backup exited with 0, and restore printed: {restore.stderr}"
            return target.retry_transaction("SELECT count(*) FROM sales")[0][0]


def test_restore_has_all_rows():
    assert count_restored_rows(is_page_zeroed=True) == ROW_COUNT


def test_control_without_damage():
    assert count_restored_rows(is_page_zeroed=False) == ROW_COUNT
