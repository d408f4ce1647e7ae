"""A periodic TRUNCATE makes every base backup fail.

The log grows until the certifiers refuse updates.
Trigger: a job truncates a staging table at an interval below the time for the checksums of all tables.
Expected: the certifiers store a backup within 90 s.
Former cause: `ChecksumSnapshot.computeChecksum` (engine-postgres, apply/ChecksumSnapshot.java) reads each table long
  after the snapshot and holds no lock until then. `BackupJob.compareChecksums` discards the whole copy if one table has
  no checksum.
"""

import contextlib
import threading

import pytest

from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.nodes import read_metric
from support.sql import retry_transaction
from support.waiting import wait_until


def run_job(cluster, statement, stop_event):
    with contextlib.closing(cluster.connect()) as connection:
        while not stop_event.wait(0.2):
            retry_transaction(connection, f"{statement}; INSERT INTO staging VALUES (1)")


@pytest.mark.cluster(dispatchers=1, settings=BACKUP_SETTINGS)
def test_truncate_fails_base_backup(cluster):
    http_port = cluster.get_node("certifier-1")["http_port"]
    # The long text of these numbers gives a small table the checksum time of a large one.
    cluster.execute("CREATE TABLE payments (amount numeric); CREATE TABLE staging (id int)")
    cluster.execute("INSERT INTO payments SELECT 1e100000 FROM generate_series(1, 3000)")
    stop_event = threading.Event()
    statement = "TRUNCATE staging"
    thread = threading.Thread(target=run_job, args=(cluster, statement, stop_event), daemon=True)
    thread.start()
    try:
        grow_log(cluster)
        if wait_until(lambda: has_base_backup(http_port), 90):
            return
    finally:
        stop_event.set()
        thread.join(20)
    failure_count = read_metric(http_port, "lazyrep_certifier_backup_failures_total")
    if failure_count == 0:
        raise RuntimeError("the first base backup neither ended nor failed within 90 s")
    pytest.fail(f"no base backup was stored within 90 s, and {failure_count:.0f} attempts failed")
