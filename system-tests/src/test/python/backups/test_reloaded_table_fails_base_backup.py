"""A periodic reload of one table makes every base backup fail, if its checksum takes longer than the interval.

Trigger: a job runs TRUNCATE and INSERT in one transaction, at an interval below the time for that table's checksum.
Expected: the certifiers store a base backup.
Former cause: ChecksumScan releases the lock after each range, and discards the result if the file has changed
  meanwhile. ChecksumRounds gives up after 30 rounds, and never holds apply or the lock for the remaining table.
"""

import contextlib
import threading

import pytest

from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.nodes import read_log, read_metric
from support.sql import retry_transaction
from support.waiting import wait_until

INSERTION = "INSERT INTO totals SELECT id, 1e100000 FROM generate_series(1, 20000) id"
FAILURE_METRIC = "lazyrep_certifier_backup_failures_total"


def run_job(cluster, statement, stop_event):
    with contextlib.closing(cluster.connect()) as connection:
        while not stop_event.wait(1):
            retry_transaction(connection, statement)


@pytest.mark.cluster(dispatchers=1, settings=BACKUP_SETTINGS)
def test_reloaded_table_fails_base_backup(cluster):
    http_port = cluster.get_node("certifier-1")["http_port"]
    # The long text of these numbers gives a small table the checksum time of a large one.
    cluster.execute(f"CREATE TABLE totals (id int PRIMARY KEY, amount numeric); {INSERTION}")
    stop_event = threading.Event()
    statement = f"TRUNCATE totals; {INSERTION}"
    thread = threading.Thread(target=run_job, args=(cluster, statement, stop_event), daemon=True)
    thread.start()
    try:
        grow_log(cluster)
        if not wait_until(lambda: has_base_backup(http_port) or read_metric(http_port, FAILURE_METRIC) > 0, 180):
            raise RuntimeError("the first base backup neither ended nor failed within 180 s")
        if has_base_backup(http_port):
            return
    finally:
        stop_event.set()
        thread.join(20)
    errors = [line for line in read_log(cluster, "certifier-1").splitlines() if "DDL interrupted" in line]
    pytest.fail(f"the base backup failed: {errors[-1:]}")
