"""`import --cutover` closes the source permanently and exits with 0 while no dispatcher runs.

Trigger: the only dispatcher is stopped during an online import.
Expected: the cutover waits or is refused while the source is open.
Former cause: Cutover.prepareCutover (cli/transfer) checks the replicas, but no dispatcher.
"""

import subprocess

import pytest

from support.imports import ImportProcess, Source
from support.sql import find_login_error


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_cutover_succeeds_without_dispatcher(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            cluster.run_command("cluster", "stop-node", "dispatcher-1")
            with ImportProcess(cluster, source, "--cutover", "--cutover-timeout=30") as cutover:
                try:
                    exit_code = cutover.wait_for_exit(60)
                except subprocess.TimeoutExpired:
                    exit_code = None
            is_source_closed, login_error = source.is_closed(), find_login_error(cluster)
        assert not (is_source_closed and login_error), (
            f"exit_code={exit_code} is_source_closed={is_source_closed}; login error of the cluster: {login_error}")
