"""A transaction that only reads must not get 40001.

Trigger: a replica shares backends, a transaction that usually has only simple statements calls now(), and another session has
  changed a row that it has read.
Cause: the start time of the shared transaction block is not the client's, and no command can set that of another backend. So
  the transaction moved to a new snapshot, on which its earlier result differed.
"""

import pytest

from support.nodes import get_metric
from support.sql import execute, try_execute
from support.waiting import wait_for_result

READ = "SELECT amount FROM items"


@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.sharing_threshold": 0})
def test_shared_reader_calls_now(cluster):
    cluster.retry_transaction("CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 0)")
    reader = cluster.connect()

    def begin_shared_read():
        execute(reader, "ROLLBACK")
        shared_count = get_metric(cluster, "replica-1", "postgres_shared_statements_total")
        execute(reader, "BEGIN READ ONLY")
        execute(reader, READ)
        return get_metric(cluster, "replica-1", "postgres_shared_statements_total") > shared_count

    wait_for_result(begin_shared_read, "a read on a shared backend")
    cluster.retry_transaction("UPDATE items SET amount = 1")
    _, sqlstate = try_execute(reader, "SELECT now()")
    assert sqlstate is None, f"now() in a read-only transaction: {sqlstate}"
