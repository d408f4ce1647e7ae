"""A slow INSERT ... SELECT never commits while another client repeatedly locks its source.

On one server, the holder waits and the statement commits at its first attempt.
Trigger: an autocommit statement of some 100 ms reads the holds. A holder at snapshot isolation locks them every 20 ms.
Former cause: ConflictRecovery.tryRecovery gives a starving transaction only the fences of its written tables.
"""

import concurrent.futures
import threading

import pytest

from support.read_locks import SCHEMA
from support.sql import execute_all, try_execute_all

SLOW_SQL = "INSERT INTO sales SELECT count(*) FROM numbers a, numbers b WHERE a.n + b.n > (SELECT count(*) FROM holds)"


def repeat_lock(holder, mode, stop_event):
    while not stop_event.wait(0.02):
        try_execute_all(holder, "BEGIN", f"LOCK holds IN {mode} MODE", "INSERT INTO holds VALUES (5)", "COMMIT")


@pytest.mark.cluster(dispatchers=1)
def test_table_locks_starve_slow_reader(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction(f"{SCHEMA}; CREATE TABLE numbers AS SELECT generate_series(1, 1400) n")
        writer, holder = cluster.connect(), cluster.connect()
        execute_all(writer, *[SLOW_SQL] * 3)
        stop_event = threading.Event()
        future = executor.submit(repeat_lock, holder, "ACCESS EXCLUSIVE", stop_event)
        try:
            has_committed = any(try_execute_all(writer, SLOW_SQL) is None for _ in range(4))
        finally:
            stop_event.set()
        future.result()
        assert has_committed, f"one of four runs has committed: {has_committed}"
