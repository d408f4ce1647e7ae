"""While the sequence of an identity column is busy, the agent rewrites an INSERT of one row to take a cached value.

Expected: its results, errors, privileges, currval and lastval are those of the original statement.
"""

import concurrent.futures
import contextlib
import math
import threading

import psycopg
import psycopg2
import pytest

from support.nodes import get_metric
from support.sql import execute, retry_transaction, try_execute
from support.waiting import wait_for_result

SCHEMA = """
    CREATE TABLE orders (buyer int NOT NULL, "número" int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text);
    CREATE ROLE clerk; GRANT clerk TO CURRENT_USER; GRANT SELECT, INSERT (buyer) ON orders TO clerk"""
INSERT = 'INSERT INTO orders(buyer)VALUES(%s) RETURNING "número"'
NOTE_INSERT = "INSERT INTO orders (note, buyer) VALUES ('é', '%s')"
MIN_PLANNED_COUNT = 500


def insert_and_check_values(connection):
    [(order_id,)] = retry_transaction(connection, INSERT, [1])
    assert execute(connection, """SELECT lastval(), currval('"orders_número_seq"')""") == [(order_id, order_id)]
    return [order_id]


def insert_invalid_literal(connection):
    execute(connection, "BEGIN")
    execute(connection, NOTE_INSERT % 1)
    with pytest.raises(psycopg2.Error) as error:
        execute(connection, NOTE_INSERT % "x")
    assert error.value.diag.statement_position == str(NOTE_INSERT.index("'%s'") + 1)
    execute(connection, "ROLLBACK")
    return []


def insert_with_column_privilege(connection):
    assert try_execute(connection, """INSERT INTO orders (buyer, "número") VALUES (1, 1)""")[1] == "428C9"
    return list(retry_transaction(connection, INSERT, [2])[0])


def insert_with_parameter(connection):
    with connection.transaction():
        return [connection.execute(INSERT, [3]).fetchone()[0] for _ in range(2)]


def insert_after_native_draws(connection):
    """The rewrite does not apply to the first statement, which has two rows."""
    [(order_id,)] = retry_transaction(connection, f"INSERT INTO orders (buyer) VALUES (4), (4); {INSERT}", [5])
    earlier_rows = retry_transaction(connection, 'SELECT "número" FROM orders WHERE buyer = 4 ORDER BY 1 DESC LIMIT 2')
    return sorted(earlier_id for (earlier_id,) in earlier_rows) + [order_id]


def repeat_until(stop, connection, insert):
    ids = []
    with contextlib.closing(connection):
        while not stop.is_set():
            ids += insert(connection)
            assert ids == sorted(ids), "the values of a session do not rise"
    return ids


def check_planned_identity_values(cluster, min_planned_count):
    cluster.retry_transaction(SCHEMA)
    sessions = [(cluster.connect(), insert_and_check_values), (cluster.connect(), insert_invalid_literal),
                (cluster.connect(options="-crole=clerk"), insert_with_column_privilege),
                (cluster.connect(), insert_after_native_draws),
                (psycopg.connect(**cluster.get_connection_options(), autocommit=True), insert_with_parameter)]
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(sessions)) as executor:
        results = [executor.submit(repeat_until, stop, *session) for session in sessions]
        try:
            wait_for_result(lambda: any(result.done() for result in results)
                            or get_metric(cluster, "replica-1", "postgres_planned_draws_total") >= min_planned_count,
                            f"{min_planned_count} planned values")
        finally:
            stop.set()
        ids = sorted(order_id for result in results for order_id in result.result())
    assert cluster.retry_transaction('SELECT "número" FROM orders ORDER BY 1') == [(order_id,) for order_id in ids]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_planned_identity_values(cluster):
    check_planned_identity_values(cluster, MIN_PLANNED_COUNT)


@pytest.mark.cluster(replicas=1, dispatchers=1, java_options="-Xmx1g -Dlazyrep.injected_faults=PLAN_DRAW_AFTER_EXECUTE")
def test_value_planned_after_an_execution_is_out_of_order(cluster):
    with pytest.raises(AssertionError, match="the values of a session do not rise"):
        check_planned_identity_values(cluster, math.inf)
