"""A clean restart of an attached server that archives its WAL makes the agent discard the intact data.

Trigger: `pg_ctl restart` of an attached server with archive_mode = on. There is no fault.

Effect: the check of the table files fails with "the WAL after the page inventory is unreadable". After four attempts the
agent begins a rebuild, which cannot be cancelled, and the replica stays out of service until an operator stops the server.

Cause: such a server switches to a new WAL segment before its shutdown checkpoint, so the redo position is directly after the
segment's header. TruncationCheck.applyWal passes that position to WalFiles.startReader as `--end`. pg_waldump then reads only
the header of that page, takes the old content of its buffer for a record, and exits with 1. The checkpoint of every base
backup follows such a switch too.
"""

import os
import subprocess

from support.attached_server import attach_server
from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_data_directory, read_log
from support.replicas import execute_on_server
from support.waiting import wait_until


def restart_server(cluster):
    [(bin_directory,)] = execute_on_server(cluster, "replica-1", "SELECT setting FROM pg_config WHERE name = 'BINDIR'")
    data_directory = f"{get_data_directory(cluster, 'replica-1')}/engine/data"
    subprocess.run([f"{bin_directory}/pg_ctl", "-D", data_directory, "-l", f"{cluster.work_directory}/attached/log", "-w",
                    "restart"], check=True, capture_output=True, cwd="/", user=os.stat(data_directory).st_uid, timeout=120)


def count_service_entries(cluster):
    return read_log(cluster, "replica-1").count("serving at version")


def check_restart(archive_mode):
    settings = {"archive_mode": archive_mode, "archive_command": "/bin/true"}
    with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 32}) as cluster, \
            attach_server(cluster, settings) as refusal:
        assert refusal == ""
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY, holder text)")
        cluster.retry_transaction("INSERT INTO seats SELECT id, md5(id::text) FROM generate_series(1, 5000) id")
        cluster.retry_transaction("SELECT count(*), random() FROM seats", replica=1)
        entry_count = count_service_entries(cluster)

        restart_server(cluster)
        wait_until(lambda: count_service_entries(cluster) > entry_count
                   or "rebuilding:" in read_log(cluster, "replica-1"), 75)
        assert count_service_entries(cluster) > entry_count, cluster.get_node("replica-1")["detail"]


@known_issue("rebuilding, because .*the WAL after the page inventory is unreadable")
def test_replica_returns_after_restart_with_archiving():
    check_restart("on")


def test_control_replica_returns_after_restart_without_archiving():
    check_restart("off")
