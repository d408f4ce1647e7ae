"""A paused writer of a leased table gets 40001 for LOCK TABLE on another table, which it has never read.

Trigger: `seats` is leased because of an earlier FOR UPDATE. A transaction updates it, and pauses for 300 ms. Meanwhile,
another client commits a row of `orders`. The transaction then locks `orders`, and commits. No client waits for any lock.

Effect: the COMMIT gets 40001. One PostgreSQL server commits, and so did release 0.2.0.

Cause: Repeatability.canReplay is false once mayBlockLockers holds. So LOCK TABLE keeps the old snapshot, and its
certification loses to the insertion.
"""

import contextlib
import time

import pytest

from support.known_issues import known_issue
from support.sql import execute, execute_all, try_execute_all

SCHEMA = """CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats VALUES (1);
    CREATE TABLE orders (id int PRIMARY KEY)"""


def check_table_lock(cluster, has_insertion):
    cluster.retry_transaction(SCHEMA)
    with contextlib.closing(cluster.connect()) as locker, contextlib.closing(cluster.connect()) as inserter:
        execute(inserter, "INSERT INTO orders VALUES (1)")
        execute_all(locker, "SELECT FROM seats FOR UPDATE", "BEGIN", "UPDATE seats SET fan = 'A'")
        if has_insertion:
            execute(inserter, "INSERT INTO orders VALUES (2)")
        time.sleep(0.3)
        sqlstate = try_execute_all(locker, "LOCK TABLE orders", "COMMIT")
    assert sqlstate is None, f"the holder of an uncontended table lock got {sqlstate}"


@known_issue("the holder of an uncontended table lock got 40001")
@pytest.mark.cluster(dispatchers=1)
def test_paused_writer_commits(shared_cluster):
    check_table_lock(shared_cluster, has_insertion=True)


@pytest.mark.cluster(dispatchers=1)
def test_control_without_insertion(shared_cluster):
    check_table_lock(shared_cluster, has_insertion=False)
