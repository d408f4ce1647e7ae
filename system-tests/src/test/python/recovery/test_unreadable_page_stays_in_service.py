"""A replica with an unreadable table page stays in service and is never rebuilt.

Trigger: pread of one table file of one replica fails with EIO. That is how a bad sector appears, and how btrfs, ZFS and
dm-integrity report a flipped bit, before PostgreSQL can see a wrong checksum.

Effect: every interactive transaction that runs there and needs the page gets 40001, without end. The replica stays up, and
`verify` neither rebuilds it nor completes for the other replicas.

Cause: ExecutionErrors.isStorageFailure makes 58030 retryable, but PostgresException.isCorruptPage omits it, so ReplyRouter
does not call the corruption listener. PageVerifier.readFile likewise throws a plain IOException.
"""

import collections
import contextlib
import os
import pathlib
import subprocess
import tempfile
import time

import psycopg2

from support.cluster import Cluster
from support.disks import DISK_FAULT_SOURCE, flip_bit
from support.known_issues import known_issue
from support.nodes import read_log
from support.replicas import flush_table, write_postgres_wrapper
from support.sql import execute

ROW_COUNT = 5000
QUERY_COUNT = 100


def build_read_error_library(bin_directory):
    """Like the library of support.disks, for every process of a server, which calls pread instead of pread64."""
    source = DISK_FAULT_SOURCE.replace('find_fault("unreadable", getpid()', 'find_fault("unreadable", 0')
    source += 'ssize_t pread(int, void *, size_t, off_t) __attribute__((alias("pread64")));'
    subprocess.run(["gcc", "-shared", "-fPIC", f'-DFAULT_DIRECTORY="{bin_directory}"', "-o",
                    bin_directory / "disk_faults.so", "-x", "c", "-"], input=source, text=True, check=True)


def make_unreadable(bin_directory, table_path):
    os.link(table_path, bin_directory / "unreadable-0")


def corrupt_content(bin_directory, table_path):
    flip_bit(table_path, 5000)


def count_outcomes(cluster):
    """The first result of each transaction keeps the dispatcher from repeating it."""
    outcomes = collections.Counter()
    for _ in range(QUERY_COUNT):
        try:
            with contextlib.closing(cluster.connect()) as connection:
                execute(connection, "BEGIN; SELECT random()")
                assert execute(connection, "SELECT count(holder), random() >= 0 FROM seats") == [(ROW_COUNT, True)]
            outcomes["ok"] += 1
        except psycopg2.Error as error:
            outcomes[error.pgcode] += 1
        time.sleep(0.1)
    return outcomes


def check_repair(damage_table):
    with contextlib.ExitStack() as stack:
        bin_directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_postgres_wrapper(bin_directory)
        build_read_error_library(bin_directory)
        settings = {"postgres.bin_directory": bin_directory, "postgres.shared_buffers_mb": 32}
        cluster = stack.enter_context(Cluster(replicas=3, dispatchers=1, settings=settings, java_options="-Xmx400m"))
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY, holder int)")
        cluster.retry_transaction(f"INSERT INTO seats SELECT generate_series(1, {ROW_COUNT}), 7")
        cluster.retry_transaction("SELECT count(holder), now() FROM seats", replica=1)
        table_path = flush_table(cluster, "replica-1", "public.seats")
        # The restart only removes the table from the server's buffers.
        cluster.run_command("cluster", "stop-node", "replica-1")
        damage_table(bin_directory, table_path)
        cluster.run_command("cluster", "up")
        cluster.wait_for_replica(1)

        with contextlib.suppress(psycopg2.Error):
            cluster.execute("SELECT count(holder), random() FROM seats", replica=1)
        outcomes = count_outcomes(cluster)
        verification = cluster.run_command("verify", check=False)
        is_rebuilt = "rebuilding:" in read_log(cluster, "replica-1")
        assert is_rebuilt, (
            f"replica-1 was not rebuilt: outcomes={dict(outcomes)}, state={cluster.get_node('replica-1')['state']}, "
            f"verify: {verification.stdout}{verification.stderr}")


@known_issue("replica-1 was not rebuilt")
def test_replica_with_unreadable_page_is_rebuilt():
    check_repair(make_unreadable)


def test_control_replica_with_wrong_checksum_is_rebuilt():
    check_repair(corrupt_content)
