"""A restored sequence repeats no id of the restored rows, also if it was set back during the backup.

Trigger: while `backup` copies the log, a client deletes a table's rows and sets its sequence back. The test pauses the
command after its first log file.
"""

import glob
import os
import subprocess

from support.cluster import LAUNCHER, Cluster
from support.processes import pause_processes
from support.waiting import wait_until

RESET = "DELETE FROM orders; SELECT setval('orders_id_seq', 1, false)"


def commit_filler(cluster, megabytes):
    for _ in range(megabytes * 2):
        cluster.retry_transaction("INSERT INTO filler VALUES (%s)", (os.urandom(250_000).hex(),))


def count_repeated_ids(statement):
    """Runs `statement` during a backup, restores that, inserts a row, and returns the number of repeated ids."""
    with Cluster(replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE orders (id serial); CREATE TABLE filler (content text)")
        cluster.retry_transaction("INSERT INTO orders SELECT FROM generate_series(1, 100)")
        commit_filler(cluster, 40)
        directory = f"{cluster.work_directory}/backup"
        backup = subprocess.Popen([LAUNCHER, "backup", "--dir", cluster.directory, "--to", directory], env=cluster.environment)
        wait_until(lambda: glob.glob(f"{directory}/log/*"), 60, 0.002)
        with pause_processes([backup.pid]):
            # Keeps the statement out of the last batch that the backup receives.
            commit_filler(cluster, 12)
            cluster.retry_transaction(statement)
        if backup.wait(120) != 0:
            raise RuntimeError(f"backup exited with {backup.returncode}")
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            target.run_command("restore", "--from", directory)
            target.retry_transaction("INSERT INTO orders DEFAULT VALUES")
            return target.retry_transaction("SELECT count(*) - count(DISTINCT id) FROM orders")[0][0]


def test_restored_sequence_repeats_no_id():
    assert count_repeated_ids(RESET) == 0, "the restored sequence repeats an id"


def test_control_without_setval():
    assert count_repeated_ids("DELETE FROM orders") == 0
