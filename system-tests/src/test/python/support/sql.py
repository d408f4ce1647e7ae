"""Runs statements on psycopg2 connections."""

import contextlib
import threading
import time

import psycopg2

from support.waiting import CONDITION_TIMEOUT_SECONDS

# These mean that nothing was committed.
RETRYABLE_SQLSTATES = ("40001", "57P03")


def execute(connection, sql, parameters=None):
    """Returns the rows, or the row count for a statement without a result set."""
    with connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        return cursor.fetchall() if cursor.description else cursor.rowcount


def call_with_retry(operation, retryable_sqlstates=RETRYABLE_SQLSTATES):
    """Returns the result of `operation()`. Raises any other error at once, and a retryable one at the timeout."""
    deadline = time.monotonic() + CONDITION_TIMEOUT_SECONDS
    while True:
        try:
            return operation()
        except psycopg2.OperationalError as error:
            if error.pgcode not in retryable_sqlstates or time.monotonic() > deadline:
                raise
            print(f"retrying after {error.pgcode}: {str(error).splitlines()[0]}", flush=True)
            time.sleep(0.2)


def retry_transaction(connection, sql, parameters=None):
    """Like `execute`, but repeats `sql` after a retryable error. `connection` must have no open transaction."""
    def run_attempt():
        if connection.info.transaction_status == psycopg2.extensions.TRANSACTION_STATUS_INERROR:
            execute(connection, "ROLLBACK")
        return execute(connection, sql, parameters)

    return call_with_retry(run_attempt)


def try_execute(connection, sql, parameters=None):
    """Returns (result, None), or (None, SQLSTATE) if the statement fails."""
    try:
        return execute(connection, sql, parameters), None
    except psycopg2.Error as error:
        if error.pgcode is None:
            raise
        return None, error.pgcode


def execute_until_error(connection, *statements):
    """Runs `statements` in order. Returns None, or the first psycopg2.Error."""
    try:
        for statement in statements:
            execute(connection, statement)
    except psycopg2.Error as error:
        return error
    return None


def format_error(error):
    return f"{error.pgcode} {str(error).splitlines()[0]}"


def execute_all(connection, *statements):
    for sql in statements:
        execute(connection, sql)


def try_execute_all(connection, *statements):
    """Returns None, or rolls back and returns the SQLSTATE of the first error."""
    for sql in statements:
        if sqlstate := try_execute(connection, sql)[1]:
            execute(connection, "ROLLBACK")
            return sqlstate
    return None


def find_error(connection, sql):
    """Runs `sql`. Returns None if it succeeds, and otherwise its SQLSTATE followed by its message."""
    try:
        execute(connection, sql)
        return None
    except psycopg2.Error as error:
        return f"{error.pgcode} {str(error).strip().splitlines()[0][:200]}"


def find_login_error(cluster, **connection_options):
    """Opens a session and runs one query. Returns None if both succeed, and otherwise the error."""
    try:
        with contextlib.closing(cluster.connect(**connection_options)) as connection:
            return find_error(connection, "SELECT random()")
    except psycopg2.OperationalError as error:
        return str(error).split("FATAL:")[-1].strip()


class StatementLoop(threading.Thread):
    """Repeats `sql` on `connection` until `stop` is called, and records the longest duration and the errors."""

    def __init__(self, connection, sql, pause_seconds=0.05):
        super().__init__(daemon=True)
        self.connection, self.sql, self.pause_seconds = connection, sql, pause_seconds
        self.stop_event = threading.Event()
        self.max_seconds = 0
        self.errors = []
        self.start_time = time.monotonic()
        self.start()

    def run(self):
        while not self.stop_event.wait(self.pause_seconds):
            self.start_time = time.monotonic()
            self.errors += filter(None, [find_error(self.connection, self.sql)])
            self.max_seconds = max(self.max_seconds, time.monotonic() - self.start_time)

    def stop(self):
        """Returns the longest duration in seconds, including that of a statement that is still running."""
        self.stop_event.set()
        self.join(10)
        return max(self.max_seconds, time.monotonic() - self.start_time if self.is_alive() else 0)


def execute_with_retry(cluster, sql, timeout_seconds, **connection_options):
    """Returns (result, None), or (None, the last error) after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return cluster.execute(sql, **connection_options), None
        except psycopg2.Error as error:
            if time.monotonic() > deadline:
                return None, f"{error.pgcode or ''} {str(error).strip().splitlines()[0]}"
            time.sleep(0.5)


def begin_on_replica(cluster, replica_id, query, dispatcher=1):
    """Returns a connection whose open transaction has run `query` on `replica_id`. Its session is not fixed there."""
    connection = cluster.connect(dispatcher=dispatcher)
    execute(connection, f"BEGIN; SET LOCAL lazyrep.replica = '{replica_id}'")
    execute(connection, query)
    execute(connection, "SET LOCAL lazyrep.replica = DEFAULT")
    [(actual_id,)] = execute(connection, "SHOW lazyrep.last_replica")
    if actual_id != replica_id:
        raise RuntimeError(f"the transaction runs on {actual_id}, expected {replica_id}")
    return connection
