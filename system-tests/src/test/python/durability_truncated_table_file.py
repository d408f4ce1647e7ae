#!/usr/bin/python3
"""A replica whose table file is truncated after a clean stop does not return too few rows.

Class: wrong answer. Promises: G16, O12.
Trigger: the table file of the stopped replica-1 is truncated to one page. replica-2 is intact.
Expected: the query gets 40001 or all rows, and replica-1 is rebuilt.
Cause: PostgreSQL takes the page count from the file size, and the agent compared no sizes at its start.
Control: the file keeps its size.
"""

import os

from durability_support import execute_with_retry, start_nodes
from harness import Cluster, run_reproducer
from operator_support import flush_table

PAGE_BYTES = 8192
ROW_COUNT = 5000


def stop_replica(cluster):
    cluster.run_command("cluster", "stop-node", "replica-1")


def reproduce(launcher, port, is_control, end_replica=stop_replica, id_constraint="PRIMARY KEY"):
    with Cluster(launcher, port, dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        cluster.retry_transaction(f"CREATE TABLE seats (id int {id_constraint}, holder int)")
        cluster.retry_transaction(f"INSERT INTO seats SELECT generate_series(1, {ROW_COUNT}), 7")
        cluster.retry_transaction("SELECT count(holder), now() FROM seats", replica=1)
        path = flush_table(cluster, "replica-1", "public.seats")
        end_replica(cluster)
        if not is_control:
            os.truncate(path, PAGE_BYTES)
        start_nodes(cluster, "replica-1")

        rows, error = execute_with_retry(cluster, "SELECT count(holder) FROM seats", 240, replica=1)
        if rows is None:
            raise RuntimeError(f"replica-1 returned no result: {error}")
        return rows == [(ROW_COUNT,)], f"replica-1 counts {rows[0][0]} of {ROW_COUNT} rows"


if __name__ == "__main__":
    run_reproducer(reproduce)
