"""One session's LISTEN commands between savepoints end its dispatcher with OutOfMemoryError.

Trigger: a transaction runs SAVEPOINT before each of 9,000 LISTEN commands, as pgjdbc does with autosave=always. Memory
  is quadratic in that count. The test uses a heap of 256 MB to be quick.
Expected: success, 53200, 54000 or 57P03. The dispatcher continues to serve.
Former cause: NotificationQueue.changeChannels copies the set of channels for each LISTEN, and each
  Transaction.Savepoint retains its copy in a LocalState. No Reservation of the memory budget counts savepoints.
"""

import contextlib
import threading

import psycopg2
import pytest

from support.sql import find_error, find_login_error

CHANNEL_COUNT = 9000
BATCH_SIZE = 100
MAX_ATTEMPT_COUNT = 5
TIMEOUT_SECONDS = 140


def listen_on_channels(connection, prefix):
    """Returns the first error, or None. The transaction stays open."""
    error = find_error(connection, "BEGIN")
    for first_index in range(0, CHANNEL_COUNT, BATCH_SIZE):
        error = error or find_error(connection, ";".join(
            f"{prefix}LISTEN show_{index}" for index in range(first_index, first_index + BATCH_SIZE)))
    return error


@pytest.mark.cluster(java_options="-Xmx256m")
def test_savepoints_exhaust_dispatcher_heap(cluster):
    connections, errors = [], []

    def run_attempts():
        """A long garbage collection can abort an attempt with 40001 or 57P03 before the heap is full."""
        for _ in range(MAX_ATTEMPT_COUNT):
            with contextlib.suppress(psycopg2.OperationalError):
                connections.append(cluster.connect())
                errors.append(listen_on_channels(connections[-1], "SAVEPOINT autosave; "))
                if errors[-1] is None or errors[-1].startswith(("53200", "54000")):
                    return

    thread = threading.Thread(target=run_attempts, daemon=True)
    thread.start()
    thread.join(TIMEOUT_SECONDS)
    is_running = thread.is_alive()
    login_error = find_login_error(cluster, connect_timeout=10)
    with open(f"{cluster.directory}/logs/dispatcher-1.log", errors="replace") as file:
        has_exhausted_heap = "OutOfMemoryError" in file.read()
    assert login_error is None and not has_exhausted_heap and not is_running, (
        f"OutOfMemoryError in dispatcher-1: {has_exhausted_heap}; LISTEN running after {TIMEOUT_SECONDS} s: "
        f"{is_running}; its errors: {errors}; error of a new session: {login_error!r}")
