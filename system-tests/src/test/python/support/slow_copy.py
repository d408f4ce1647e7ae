"""Runs statements on one connection during a continuous COPY on another."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2.errors

from support.sql import call_with_retry, execute, retry_transaction
from support.waiting import wait_for_result

ROW_INTERVAL_SECONDS = 0.05
LEADING_ROW_COUNT = 10
# Ends a COPY for which the statements wait.
MAX_ROW_COUNT = 100


class SlowInput:
    def __init__(self, first_id):
        self.first_id, self.row_count, self.is_closed = first_id, 0, False

    def read(self, _):
        time.sleep(ROW_INTERVAL_SECONDS)
        if self.is_closed or self.row_count == MAX_ROW_COUNT:
            return ""
        self.row_count += 1
        return f"{self.first_id + self.row_count - 1}\t{'x' * 9000}\n"

    def close(self):
        self.is_closed = True


def copy_rows(connection, table, rows):
    """Returns "ok" or the text of a conflict, and raises any other error."""
    try:
        connection.cursor().copy_expert(f"COPY {table} FROM STDIN", rows)
        return "ok"
    except psycopg2.errors.SerializationFailure as error:
        if not str(error).startswith("could not serialize access"):
            raise
        return f"{error.pgcode} {str(error).splitlines()[0]}"


def run_during_copy(cluster, table, first_id, statements):
    """Returns the result of `copy_rows`."""
    loader, other = cluster.connect_with_retry(), cluster.connect_with_retry()
    for connection in (loader, other):
        retry_transaction(connection, "SET default_transaction_isolation = 'read committed'")
    rows = SlowInput(first_id)
    with ThreadPoolExecutor() as pool, contextlib.closing(rows):
        result = pool.submit(call_with_retry, lambda: copy_rows(loader, table, rows))
        wait_for_result(lambda: rows.row_count >= LEADING_ROW_COUNT or result.done(), "the first rows of the COPY")
        # The statements can lose instead if the COPY commits first.
        with contextlib.closing(other), \
                contextlib.suppress(psycopg2.errors.SerializationFailure, psycopg2.errors.CannotConnectNow):
            for statement in statements:
                execute(other, statement)
    print(statements, result.result(), flush=True)
    return result.result()
