"""A replica does not serve from an attached server whose table file was truncated while it was down.

Trigger: the server is stopped or crashes, a table without an index keeps one page, and the operator starts the server.
Former cause: the agent checked only the files of a server that it had started itself.
"""

import os
import subprocess

import pytest

from support.attached_server import attach_server
from support.damaged_tables import PAGE_BYTES
from support.nodes import get_data_directory, read_log
from support.replicas import execute_on_server, flush_table
from support.waiting import wait_for_result

QUERY = "SELECT count(holder), now() IS NULL FROM seats"
EXPECTED_ERROR = "of table public.seats lacks page"


@pytest.mark.parametrize("stop_mode", ["fast", "immediate"])
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_attached_table_file_truncated(cluster, stop_mode):
    data_directory = f"{get_data_directory(cluster, 'replica-1')}/engine/data"
    with attach_server(cluster, {}):
        [(bin_directory,)] = execute_on_server(cluster, "replica-1", "SELECT setting FROM pg_config WHERE name = 'BINDIR'")

        def run_pg_ctl(*arguments):
            subprocess.run([f"{bin_directory}/pg_ctl", "-D", data_directory, "-w", "-l", os.devnull, *arguments], check=True,
                           capture_output=True, cwd="/", user=os.stat(data_directory).st_uid, timeout=120)

        def count_starts():
            return read_log(cluster, "replica-1").count("the engine holds version")

        cluster.retry_transaction("CREATE TABLE seats (id int, holder int) WITH (autovacuum_enabled = off)")
        cluster.retry_transaction("INSERT INTO seats SELECT generate_series(1, 5000), 7")
        cluster.retry_transaction(QUERY)
        start_count = count_starts()
        run_pg_ctl("-m", stop_mode, "restart")
        wait_for_result(lambda: count_starts() > start_count, "the start with intact files")
        assert cluster.retry_transaction(QUERY) == [(5000, False)]

        cluster.retry_transaction("INSERT INTO seats SELECT generate_series(1, 5000), 8")
        cluster.retry_transaction(QUERY)
        path = flush_table(cluster, "replica-1", "public.seats")
        start_count = count_starts()
        run_pg_ctl("-m", stop_mode, "stop")
        os.truncate(path, PAGE_BYTES)
        run_pg_ctl("restart")
        wait_for_result(lambda: count_starts() > start_count or EXPECTED_ERROR in read_log(cluster, "replica-1"),
                        "the start with the truncated file")
        assert count_starts() == start_count, "the replica has accepted the truncated file"
