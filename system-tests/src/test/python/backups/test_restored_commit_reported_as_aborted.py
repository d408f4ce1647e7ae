"""`lazyrep.transaction_status` does not report a restored commit as aborted.

Trigger: after a commit and a backup, the certifier loses its disk. The operator runs `format --accept-data-loss`, and
  restores the backup into the cluster, which is empty again.
Expected: the status of the transaction, whose row exists, is `committed` or 08007.
Former cause: the certifiers know no id from before the seed, and abort it as undecided.
"""

import contextlib
import shutil
import subprocess

import psycopg2
import pytest

from support.cluster import LAUNCHER
from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_restored_commit_reported_as_aborted(cluster):
    backup_directory = f"{cluster.work_directory}/backup"
    cluster.retry_transaction("CREATE TABLE payments (amount int)")
    with contextlib.closing(cluster.connect()) as connection:
        execute(connection, "BEGIN; INSERT INTO payments VALUES (100)")
        [(transaction_id,)] = execute(connection, "SELECT lazyrep.transaction_id()")
        execute(connection, "COMMIT")
    cluster.run_command("backup", "--to", backup_directory)
    cluster.run_command("cluster", "stop-node", "certifier-1")
    shutil.rmtree(f"{cluster.directory}/data/certifier-1")
    subprocess.run([LAUNCHER, "format", "--config", f"{cluster.directory}/lazyrep.toml", "--id", "certifier-1",
                    "--accept-data-loss"], env=cluster.environment, check=True, timeout=120)
    cluster.run_command("cluster", "up")
    cluster.run_command("restore", "--from", backup_directory, "--work-directory", cluster.work_directory)
    rows = cluster.retry_transaction("SELECT amount FROM payments")
    try:
        [(status,)] = cluster.retry_transaction("SELECT lazyrep.transaction_status(%s)", [transaction_id])
    except psycopg2.Error as error:
        status = error.pgcode
    assert rows == [(100,)] and status in ("committed", "08007"), f"rows={rows}, status={status}"
