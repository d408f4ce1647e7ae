"""The waiters for one row lock use all connections of the home replica, and their timeouts start late.

Trigger: one transaction locks a row and stays idle, and 260 others wait for it, with lock_timeout = 12 s.
Expected: a transaction on another row of the table commits, and each waiter gets 55P03 after 12 s. A further waiter
  with lock_timeout = 200 ms gets 55P03 after about that time.
Former cause: HomeAdmission.adjustLimit admits all waiters while no transaction ends, and each keeps a backend of
  BackendPool during its wait. Neither HomeAdmission nor BackendPool.sweep applies the session's timeouts.
"""

import collections
import threading
import time

from support.sql import execute, find_error


def lock_row(connection, row_id, lock_timeout):
    """Returns the SQLSTATE or "success" of one interactive transaction, and its duration in seconds."""
    start_time = time.monotonic()
    error = None
    for sql in (f"SET lock_timeout = '{lock_timeout}'", "BEGIN",
                f"SELECT * FROM shows WHERE id = {row_id} FOR UPDATE", "COMMIT"):
        error = error or find_error(connection, sql)
    duration_seconds = time.monotonic() - start_time
    connection.close()
    return error[:5] if error else "success", duration_seconds


def test_lock_waiters_exhaust_home(cluster):
    cluster.execute("CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1), (2)")
    connections = [cluster.connect(dispatcher=1 + index % 2) for index in range(260)]
    holder, unrelated, short_waiter = (cluster.connect() for _ in range(3))
    execute(holder, "BEGIN")
    execute(holder, "SELECT * FROM shows WHERE id = 1 FOR UPDATE")
    results = {}

    def start_transaction(connection, row_id, lock_timeout):
        thread = threading.Thread(
            target=lambda: results.update({connection: lock_row(connection, row_id, lock_timeout)}), daemon=True)
        thread.start()
        return thread

    threads = [start_transaction(connection, 1, "12s") for connection in connections]
    time.sleep(5)
    threads += [start_transaction(unrelated, 2, "12s"), start_transaction(short_waiter, 1, "200ms")]
    deadline = time.monotonic() + 60
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    missing = ("no answer", 60)
    waiter_states = collections.Counter(results.get(connection, missing)[0] for connection in connections)
    unrelated_state, unrelated_seconds = results.get(unrelated, missing)
    short_state, short_seconds = results.get(short_waiter, missing)
    has_passed = (set(waiter_states) == {"55P03"} and unrelated_state == "success"
                  and short_state == "55P03" and short_seconds < 3)
    assert has_passed, (
        f"waiters: {dict(waiter_states)}; other row: {unrelated_state} after {unrelated_seconds:.1f} s; "
        f"lock_timeout of 200 ms: {short_state} after {short_seconds:.1f} s")
