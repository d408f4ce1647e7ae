"""One unresponsive backend of a committing transaction stalls the commits of unrelated tables at home, and no takeover follows.

Trigger: the backend of a large READ COMMITTED transaction is paused during its COMMIT, while its parts are logged.

Effect: small READ COMMITTED transactions of another table wait in COMMIT until the large one times out after 10 s or more.
They can get 08007 "no quorum of certifiers answered in time", although all certifiers answer and nothing was submitted.

Cause: replica/lease/HomeEpoch.verifyPredecessors makes each finisher wait for a round trip on the backend of every earlier
finisher that can have blocked it, and LockOverlap.mayShareLock assumes that of any large transaction.
LeasedTransaction.watchLocks has no timeout. The home still applies and sends heartbeats, so HomeHealth.hasFailed stays false.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.home import find_home
from support.known_issues import known_issue
from support.nodes import get_metric
from support.processes import list_backend_pids, pause_processes
from support.sql import StatementLoop, execute, execute_all, find_error
from support.waiting import wait_until

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
PAUSE_SECONDS = 20
MAX_DELAY_SECONDS = 6


@pytest.fixture(scope="module")
def cluster():
    with Cluster(replicas=2, dispatchers=1) as started_cluster:
        started_cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY, hold_count int);"
                                          " INSERT INTO seats VALUES (1, 0)")
        yield started_cluster


def get_committed_version(cluster):
    return get_metric(cluster, "certifier-1", "certifier_committed_version")


def measure_small_commits(cluster, pauses_backend):
    """Returns the longest duration of the small transactions, and their errors."""
    cluster.retry_transaction("DROP TABLE IF EXISTS archive; CREATE TABLE archive (id int PRIMARY KEY, note text)")
    engine_pid = cluster.get_node(f"replica-{find_home(cluster)}")["engine_pid"]
    with contextlib.closing(cluster.connect()) as loader, contextlib.closing(cluster.connect()) as seller, \
            ThreadPoolExecutor() as executor:
        execute_all(loader, BEGIN, "INSERT INTO archive SELECT g, md5(g::text) FROM generate_series(1, 150000) g")
        [(table_path,)] = execute(loader, "SELECT pg_relation_filepath('archive')")
        backend_pids = list_backend_pids(engine_pid, table_path, is_agent=False)
        initial_version = get_committed_version(cluster)
        commit = executor.submit(find_error, loader, "COMMIT")
        assert wait_until(lambda: get_committed_version(cluster) > initial_version, 60, interval_seconds=0.01)
        with pause_processes(backend_pids if pauses_backend else []):
            sales = StatementLoop(seller, f"{BEGIN}; UPDATE seats SET hold_count = hold_count + 1 WHERE id = 1; COMMIT")
            wait_until(commit.done, PAUSE_SECONDS)
            time.sleep(1)
        print("large COMMIT:", commit.result())
        return sales.stop(), sales.errors


def test_control_without_pause(cluster):
    max_seconds, errors = measure_small_commits(cluster, pauses_backend=False)
    assert max_seconds < MAX_DELAY_SECONDS and not errors


@known_issue("max_seconds=", race="the large transaction can end before its backend is paused")
def test_other_tables_keep_committing(cluster):
    max_seconds, errors = measure_small_commits(cluster, pauses_backend=True)
    assert max_seconds < MAX_DELAY_SECONDS, f"max_seconds={max_seconds:.1f}, errors={errors}"
