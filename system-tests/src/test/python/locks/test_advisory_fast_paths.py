"""Checks the invariants of the two fast paths of advisory locks, and that the injected fault of each breaks its check.

See journal/locking-speed.md.
"""

import concurrent.futures
import contextlib
import time

import pytest

from support.sql import execute, retry_transaction
from support.waiting import wait_for_result

RECORDING_SCHEMA = """
    CREATE TABLE calls (id int);
    CREATE FUNCTION record_call() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (1); RETURN 1; END'"""
ROUND_COUNT = 20


def mark_cluster(injected_faults=""):
    return pytest.mark.cluster(replicas=1, dispatchers=1, java_options=f"-Xmx1g -Dlazyrep.injected_faults={injected_faults}")


def loses_awaited_lock(cluster):
    """Passes a lock to a waiter. Returns whether it then has a second holder, or its confirmation ends the session."""
    with concurrent.futures.ThreadPoolExecutor(1) as executor, contextlib.closing(cluster.connect()) as waiter, \
            contextlib.closing(cluster.connect()) as holder:
        execute(holder, "SELECT pg_advisory_lock(1)")
        wait = executor.submit(execute, waiter, "SELECT pg_advisory_lock(1)")
        # A round in which the waiter arrives later than this has no announcement, and loses no lock.
        time.sleep(0.2)
        execute(holder, "SELECT pg_advisory_unlock(1)")
        return wait.exception() is not None or execute(holder, "SELECT pg_try_advisory_lock(1)") == [(True,)]


def loses_write_in_lock_key(cluster):
    """Returns whether the write of a function that computes the key of an opening lock is lost."""
    with contextlib.closing(cluster.connect()) as connection:
        [(row_count,)] = retry_transaction(connection, "SELECT count(*) FROM calls")
        retry_transaction(connection, "SELECT pg_advisory_xact_lock(record_call())")
        return retry_transaction(connection, "SELECT count(*) FROM calls") != [(row_count + 1,)]


@mark_cluster()
def test_fast_paths_keep_their_invariants(cluster):
    cluster.retry_transaction(RECORDING_SCHEMA)
    for _ in range(ROUND_COUNT):
        assert not loses_awaited_lock(cluster)
        assert not loses_write_in_lock_key(cluster)


@mark_cluster("TRUST_LOCK_ANNOUNCEMENT")
def test_trusted_announcement_loses_the_lock(cluster):
    wait_for_result(lambda: loses_awaited_lock(cluster), "a lost lock")


@mark_cluster("IGNORE_CODE_BESIDE_LOCK_CALL")
def test_ignored_code_loses_a_write(cluster):
    cluster.retry_transaction(RECORDING_SCHEMA)
    wait_for_result(lambda: loses_write_in_lock_key(cluster), "a lost write")
