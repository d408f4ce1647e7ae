"""While a large transaction uploads, a request for a lease ignores NOWAIT, lock_timeout and statement_timeout.

Trigger: a bulk INSERT into `seats` commits on another replica than the home. Meanwhile a client locks an old row of `seats`,
or updates one at READ COMMITTED. In the second test a client at READ COMMITTED runs dynamic SQL on an unrelated table.

Effect: the statement waits for the whole upload and apply, here over 10 s, and then succeeds. A job of 1 GB takes minutes.

Cause: LeaseTable.setLease (certifier) withholds the grant, and TableGrants.onResult (replica) asks again every 100 ms without
a limit. The attempt waits in AgentAttempt.awaitLease before the backend has the statement, and BatchExecution (dispatcher)
has no timer for it.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.known_issues import known_issue
from support.lock_schedules import commit_large_insert, measure_statement, reset_seats
from support.sql import execute

MAX_SECONDS = 4
ROW_REQUESTS = [
    ("SET lock_timeout = 0", "SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT"),
    ("SET lock_timeout = 500", "SELECT id FROM seats WHERE id = 2 FOR UPDATE"),
    ("SET statement_timeout = 500", "SELECT id FROM seats WHERE id = 3 FOR UPDATE"),
    ("SET statement_timeout = 500", "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE seats SET holder = 'A' WHERE id = 4; COMMIT")]
UNRELATED_REQUEST = ("SET statement_timeout = 500; SET default_transaction_isolation = 'read committed'",
                     "DO $$ BEGIN EXECUTE format('INSERT INTO %I VALUES (2)', 'visits'); END $$")


@pytest.fixture(scope="module")
def cluster():
    with Cluster(replicas=2, dispatchers=1) as started_cluster:
        yield started_cluster


def check_requests(cluster, requests, is_load_at_home=False):
    def run_request(request):
        with contextlib.closing(cluster.connect()) as connection:
            execute(connection, request[0])
            return request, measure_statement(connection, request[1])

    home, other = reset_seats(cluster)
    if is_load_at_home:
        cluster.execute("SELECT FROM seats WHERE id = 9 FOR UPDATE")
    with commit_large_insert(cluster, home if is_load_at_home else other), ThreadPoolExecutor() as executor:
        outcomes = list(executor.map(run_request, requests))
    print(*outcomes, sep="\n")
    late_outcomes = [outcome for outcome in outcomes if outcome[1][2] > MAX_SECONDS]
    assert not late_outcomes, f"late requests: {late_outcomes}"


@known_issue("late requests", race="the effect depends on the speed of the machine")
def test_row_requests_obey_timeouts(cluster):
    check_requests(cluster, ROW_REQUESTS)


@known_issue("late requests", race="the effect depends on the speed of the machine")
def test_other_table_is_not_delayed(cluster):
    check_requests(cluster, [UNRELATED_REQUEST])


def test_control_with_load_under_lease(cluster):
    check_requests(cluster, ROW_REQUESTS, is_load_at_home=True)
