"""Transactions that wait for no lock get 55P03 if their sessions have a lock_timeout.

Trigger: 100 sessions at READ COMMITTED with lock_timeout = 300 ms. Each runs a query of about 0.3 s. None writes,
  because a slow machine could then cause a real wait for the extension of a relation.
Former cause: HomeAdmission admits about 32 transactions while their statements run, whether or not they wait for a
  lock. Preconditions.limitQueueWait applied lock_timeout to that wait.
"""

import collections
import concurrent.futures
import random
import time

from support.cluster import Cluster
from support.sql import execute, try_execute

LOAD_SECONDS = 6


def run_transactions(connection, seed, deadline):
    """Returns the number of transactions by SQLSTATE, with None for a commit."""
    generator = random.Random(seed)
    counts = collections.Counter()
    time.sleep(generator.uniform(0, 0.3))
    while time.monotonic() < deadline:
        execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
        _, sqlstate = try_execute(connection, "SELECT pg_sleep(%s)", (generator.uniform(0.15, 0.45),))
        _, commit_sqlstate = try_execute(connection, "COMMIT")
        counts[sqlstate or commit_sqlstate] += 1
    return counts


def test_admission_wait_gives_lock_timeout():
    session_count = 100
    with Cluster(replicas=1, dispatchers=1) as cluster:
        connections = [cluster.connect(options="-clock_timeout=300") for _ in range(session_count)]
        deadline = time.monotonic() + LOAD_SECONDS
        with concurrent.futures.ThreadPoolExecutor(session_count) as executor:
            futures = [executor.submit(run_transactions, connection, index + 1, deadline)
                       for index, connection in enumerate(connections)]
        counts = sum((future.result() for future in futures), collections.Counter())
    if not counts[None]:
        raise RuntimeError(f"no transaction committed: {dict(counts)}")
    assert not counts["55P03"], f"{counts['55P03']} of {counts.total()} transactions got 55P03"
