"""One writeset below the documented limit makes certifiers with a small heap exit.

Trigger: embedded engine. The certifier runs with -Xmx256m, and the other nodes with -Xmx3g. One transaction inserts 150
  MB.
Expected: the transaction commits, or gets 53200, 54000 or 57P03, and the certifier keeps running.
Former cause: UploadTable admits 512 MB regardless of the heap.
"""

import contextlib
import os
import time

import psycopg2
import pytest

from support.nodes import get_process_id, kill_nodes, read_log, start_nodes
from support.sql import execute, execute_with_retry
from support.waiting import wait_until

ROW_COUNT = 150


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1, java_options="-Xmx3g")
def test_certifier_upload_heap(cluster):
    cluster.execute("CREATE TABLE documents (id int PRIMARY KEY, content text)")
    cluster.environment["LAZYREP_JAVA_OPTIONS"] = "-Xmx256m"
    kill_nodes(cluster, "certifier-1")
    start_nodes(cluster, "certifier-1")
    execute_with_retry(cluster, "SELECT count(*) FROM documents", 60)

    outcome = "committed"
    with contextlib.closing(cluster.connect()) as connection:
        try:
            execute(connection, "BEGIN")
            for row_id in range(ROW_COUNT):
                execute(connection, "INSERT INTO documents VALUES (%s, %s)", (row_id, os.urandom(500_000).hex()))
            execute(connection, "COMMIT")
        except psycopg2.Error as error:
            outcome = f"error {error.pgcode}"
    time.sleep(5)
    if get_process_id(cluster, "certifier-1"):
        return
    start_nodes(cluster, "certifier-1")
    has_exited_again = wait_until(lambda: not get_process_id(cluster, "certifier-1"), 40)
    error_count = read_log(cluster, "certifier-1").count("OutOfMemoryError")
    pytest.fail(f"the certifier exited; the transaction: {outcome}; has_exited_again={has_exited_again}, "
                f"OutOfMemoryError count={error_count}")
