#!/usr/bin/python3
"""`lazyrep.transaction_status` does not report a restored commit as aborted (C4, O20).

Trigger: after a commit and a backup, the certifier loses its disk. The operator runs `format --accept-data-loss`, and
  restores the backup into the cluster, which is empty again. The control only restarts the certifier.
Expected: the status of the transaction, whose row exists, is `committed` or 08007.
Cause: the certifiers know no id from before the seed, and abort it as undecided.
"""

import contextlib
import shutil
import subprocess

import psycopg2

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.retry_transaction("CREATE TABLE payments (amount int)")
        with contextlib.closing(cluster.connect()) as connection:
            execute(connection, "BEGIN; INSERT INTO payments VALUES (100)")
            [(transaction_id,)] = execute(connection, "SELECT lazyrep.transaction_id()")
            execute(connection, "COMMIT")
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "stop-node", "certifier-1")
        if not is_control:
            shutil.rmtree(f"{cluster.directory}/data/certifier-1")
            subprocess.run([launcher, "format", "--config", f"{cluster.directory}/lazyrep.toml", "--id", "certifier-1",
                            "--accept-data-loss"], env=cluster.environment, check=True, timeout=120)
        cluster.run_command("cluster", "up")
        if not is_control:
            cluster.run_command("restore", "--from", backup_directory, "--work-directory", cluster.work_directory)
        rows = cluster.retry_transaction("SELECT amount FROM payments")
        try:
            [(status,)] = cluster.retry_transaction("SELECT lazyrep.transaction_status(%s)", [transaction_id])
        except psycopg2.Error as error:
            status = error.pgcode
        return rows == [(100,)] and status in ("committed", "08007"), f"rows={rows}, status={status}"


run_reproducer(reproduce)
