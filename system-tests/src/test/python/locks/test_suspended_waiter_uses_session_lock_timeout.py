"""On a busy replica, a lock waiter must obey the lock_timeout of its backend, and a routine must catch 55P03.

Trigger: with 20 connections, 10 transactions are open. The waiters for a row set their lock_timeout by set_config or a
  routine's SET clause, or catch lock_not_available.
Former cause: the dispatcher applied the session's lock_timeout to a suspended waiter, and each turn restarted the
  backend's timer.
Expected: the outcomes of one server.
"""

import concurrent.futures
import contextlib

import pytest

from support.sql import execute, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS

SETTINGS = {"postgres.max_connections": 20, "postgres.connection_wait_timeout_ms": CONDITION_TIMEOUT_SECONDS * 1000}
# LockWaiterQueue suspends waiters while more backends than this are in use.
SUSPENSION_THRESHOLD = 9
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
LOCK_ROW = "SELECT FROM shows FOR UPDATE"
SCHEMA = f"""
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1); CREATE TABLE orders (id int);
    CREATE FUNCTION lock_show() RETURNS void LANGUAGE sql SET lock_timeout = '1s' AS '{LOCK_ROW}'"""
HANDLER = "DO $$BEGIN PERFORM FROM shows FOR UPDATE; EXCEPTION WHEN lock_not_available THEN END$$"
UNLIMITED_CASE = "set_config clears it"
# The session's lock_timeout, the statement and its expected SQLSTATE. Only 4 of them keep a backend at a time.
CASES = {
    UNLIMITED_CASE: ("1s", f"SELECT set_config('lock_timeout', '0', true); {LOCK_ROW}", None),
    "set_config sets it": ("0", f"SELECT set_config('lock_' || 'timeout', '1s', true); {LOCK_ROW}", "55P03"),
    "SET clause sets it": ("0", "SELECT lock_show()", "55P03"),
    "SET LOCAL sets it": ("0", f"SET LOCAL lock_timeout = '1s'; {LOCK_ROW}", "55P03"),
    **{f"handler {index}": ("1s", HANDLER, None) for index in range(6)},
}


def run_case(connection, lock_timeout, sql):
    """Returns the SQLSTATE of the transaction, or None."""
    with contextlib.closing(connection):
        execute(connection, f"SET lock_timeout = '{lock_timeout}'")
        return try_execute(connection, f"{BEGIN}; {sql}; COMMIT")[1]


@pytest.mark.cluster(replicas=1, dispatchers=1, settings=SETTINGS)
def test_suspended_waiter_uses_session_lock_timeout(cluster):
    cluster.execute(SCHEMA)
    holder, *writers = [cluster.connect() for _ in range(SUSPENSION_THRESHOLD + 1)]
    connections = {name: cluster.connect() for name in CASES}
    execute(holder, f"{BEGIN}; {LOCK_ROW}")
    for writer in writers:
        execute(writer, f"{BEGIN}; INSERT INTO orders VALUES (1)")
    with concurrent.futures.ThreadPoolExecutor(len(CASES)) as executor, contextlib.closing(holder):
        futures = {name: executor.submit(run_case, connections[name], lock_timeout, sql)
                   for name, (lock_timeout, sql, _) in CASES.items()}
        _, pending = concurrent.futures.wait(
            [future for name, future in futures.items() if name != UNLIMITED_CASE], CONDITION_TIMEOUT_SECONDS)
    outcomes = {name: "no timeout" if future in pending else future.result() for name, future in futures.items()}
    differences = {name: outcome for name, outcome in outcomes.items() if outcome != CASES[name][2]}
    assert not differences, f"unexpected SQLSTATEs, where None is success: {differences}"
