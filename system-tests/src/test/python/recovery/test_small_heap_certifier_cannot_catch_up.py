"""A certifier with a smaller heap than the others exits while it applies a large committed writeset.

Trigger: 150 MB commit while certifier-3 is stopped. It then starts with -Xmx256m, and the others have 3 GB.
Expected: certifier-3 catches up.
Cause: the leader admits an upload by the heaps that it knows, and a certifier holds a writeset in memory.
"""

import contextlib
import os
import re

import psycopg2
import pytest

from support.known_issues import known_issue
from support.nodes import get_process_id, is_node_up, read_log
from support.sql import execute, execute_with_retry
from support.waiting import wait_until

ROW_COUNT = 150


@known_issue("certifier-3 exited with OutOfMemoryError", race="it depends on the pace of the collector")
@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1, java_options="-Xmx3g")
def test_small_heap_certifier_cannot_catch_up(cluster):
    cluster.run_command("cluster", "stop-node", "certifier-3")
    execute_with_retry(cluster, "CREATE TABLE IF NOT EXISTS documents (id int PRIMARY KEY, content text)", 90)
    if not wait_until(lambda: load_documents(cluster), 180):
        raise RuntimeError("the documents were not committed")
    cluster.environment["LAZYREP_JAVA_OPTIONS"] = "-Xmx256m"
    cluster.run_command("cluster", "start-node", "certifier-3", check=False)
    has_ended = wait_until(lambda: has_caught_up(cluster) or not get_process_id(cluster, "certifier-3"), 180)
    if re.search("OutOf(Direct)?MemoryError", read_log(cluster, "certifier-3")):
        pytest.fail("certifier-3 exited with OutOfMemoryError")
    if not (has_ended and get_process_id(cluster, "certifier-3")):
        raise RuntimeError("certifier-3 has not caught up, and has logged no OutOfMemoryError")


def load_documents(cluster):
    """Returns whether the rows are committed. An election can interrupt an attempt."""
    with contextlib.suppress(psycopg2.OperationalError), contextlib.closing(cluster.connect()) as connection:
        if execute(connection, "BEGIN; SELECT count(*) FROM documents") == [(0,)]:
            for row_id in range(ROW_COUNT):
                execute(connection, "INSERT INTO documents VALUES (%s, %s)", (row_id, os.urandom(500_000).hex()))
        execute(connection, "COMMIT")
        return True
    return False


def has_caught_up(cluster):
    return is_node_up(cluster, "certifier-3") and len(
        {node["applied_version"] for node in cluster.get_status()["nodes"] if node["role"] == "certifier"}) == 1
