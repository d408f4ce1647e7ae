"""The table locks of a READ ONLY transaction outlive its silent dispatcher, and block the clients of the other dispatchers.

Trigger: a READ ONLY transaction holds a table lock at home, and its dispatcher is paused, so that no connection is closed.
The lock is either an explicit LOCK TABLE, or the ACCESS SHARE lock of a report or of pg_dump with DDL behind it.

Effect: writers of that table on the healthy dispatcher wait for as long as the fault lasts.

Cause: replica/execution/DispatcherConnection.checkSilence aborts only the attempts for which AgentAttempt.canWrite holds, and
runs only once for each silence. A read-only attempt holds table locks too.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cluster import Cluster
from support.home import find_home
from support.known_issues import known_issue
from support.nodes import get_process_id
from support.processes import pause_processes
from support.sql import execute_all

MAX_WAIT_SECONDS = 20


@pytest.fixture(scope="module")
def cluster():
    with Cluster(replicas=2, dispatchers=2) as started_cluster:
        started_cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY, holder text); INSERT INTO seats VALUES (1)")
        yield started_cluster


def is_writer_blocked(cluster, access_mode, holder_sql, has_migration):
    """Returns whether an update on dispatcher-1 still waits MAX_WAIT_SECONDS after dispatcher-2 was paused."""
    with contextlib.closing(cluster.connect_with_retry(dispatcher=2, replica=find_home(cluster))) as holder, \
            ThreadPoolExecutor() as executor:
        execute_all(holder, f"BEGIN {access_mode}", holder_sql)
        with pause_processes([get_process_id(cluster, "dispatcher-2")]):
            if has_migration:
                executor.submit(cluster.retry_transaction, "ALTER TABLE seats ADD IF NOT EXISTS price int")
                time.sleep(1)
            update = executor.submit(cluster.retry_transaction, "UPDATE seats SET holder = 'A' WHERE id = 1")
            is_blocked = not wait([update], MAX_WAIT_SECONDS).done
        holder.close()
        update.result()
    return is_blocked


CASES = [("LOCK TABLE seats IN SHARE MODE", False), ("SELECT count(*) FROM seats", True)]


@known_issue("the writer is blocked")
@pytest.mark.parametrize("holder_sql, has_migration", CASES)
def test_locks_of_read_only_transaction_end(cluster, holder_sql, has_migration):
    assert not is_writer_blocked(cluster, "READ ONLY", holder_sql, has_migration), "the writer is blocked"


@pytest.mark.parametrize("holder_sql, has_migration", CASES)
def test_control_with_read_write_transaction(cluster, holder_sql, has_migration):
    assert not is_writer_blocked(cluster, "READ WRITE", holder_sql, has_migration)
