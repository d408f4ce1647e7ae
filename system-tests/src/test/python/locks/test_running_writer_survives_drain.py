"""A writer whose running request outlasts a drain and the whole lease does not commit with the row lock that it has lost.

Trigger: a transaction at snapshot isolation, on another replica than the home, updates the show's row, and its request runs for
over 7 s more. That request is a whole transaction, or the first write of a block. Meanwhile a buyer at READ COMMITTED locks that
row through a join, counts the tickets and inserts one. The first transaction counts and inserts too.

Cause: a grant aborted only the holders of locks from ended batches of a block. When the request ended, the lease was gone, so the
certifier accepted the writeset, and both sold the last ticket.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import Cluster
from support.home import find_other_replica, wait_for_lease_release
from support.replicas import execute_on_server
from support.sql import execute, execute_all, try_execute_all
from support.waiting import wait_for_result

SCHEMA = """
    DROP SCHEMA IF EXISTS sale CASCADE;
    CREATE SCHEMA sale;
    CREATE TABLE sale.venues (id int PRIMARY KEY);
    CREATE TABLE sale.shows (id int PRIMARY KEY, venue_id int, revision int);
    CREATE TABLE sale.tickets (buyer text PRIMARY KEY);
    INSERT INTO sale.venues VALUES (1);
    INSERT INTO sale.shows VALUES (1, 1, 0)"""
UPDATE_SHOW = "UPDATE sale.shows SET revision = revision + 1 WHERE id = 1"
LOCK_SHOW = "SELECT FROM sale.shows s JOIN sale.venues v ON v.id = s.venue_id WHERE s.id = 1 FOR UPDATE OF s"
SELL_LAST_TICKET = "INSERT INTO sale.tickets SELECT '{buyer}' WHERE NOT EXISTS (SELECT FROM sale.tickets)"
SELL_TO_A, SELL_TO_B = (SELL_LAST_TICKET.format(buyer=buyer) for buyer in "AB")
SLOW_CALL = "pg_sleep(9)"
FIND_SLOW_CALL = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'pg_sleep.9'"
READ_INTERVAL_SECONDS = 0.1


@pytest.fixture(scope="module")
def running_cluster():
    """The buyer's reads must share the writer's event loop."""
    with Cluster(dispatchers=1, settings={"dispatcher.event_loops": 1}) as cluster:
        yield cluster


def check_sales(cluster, *writer_messages):
    cluster.retry_transaction(SCHEMA)
    replica = find_other_replica(cluster)
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=replica)) as writer, contextlib.closing(cluster.connect()) as buyer, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        first_sale = executor.submit(try_execute_all, writer, *writer_messages)
        wait_for_result(lambda: execute_on_server(cluster, f"replica-{replica}", FIND_SLOW_CALL), "the writer's slow call")
        execute_all(buyer, "BEGIN ISOLATION LEVEL READ COMMITTED", f"{LOCK_SHOW}; {SELL_TO_B}", "COMMIT")
        # The barriers of these reads tell the dispatcher that the lease has ended.
        while not concurrent.futures.wait([first_sale], timeout=READ_INTERVAL_SECONDS).done:
            execute(buyer, "SELECT count(*) FROM sale.venues")
    buyers = [name for (name,) in cluster.retry_transaction("SELECT buyer FROM sale.tickets ORDER BY 1")]
    assert len(buyers) == 1, f"buyers of the last ticket: {buyers}; the drained writer got {first_sale.result() or 'no error'}"


def test_ticket_is_sold_once_beside_slow_message(running_cluster):
    check_sales(running_cluster, f"{UPDATE_SHOW}; SELECT {SLOW_CALL}; {SELL_TO_A}")


def test_ticket_is_sold_once_beside_slow_first_write(running_cluster):
    check_sales(running_cluster, "BEGIN", f"{UPDATE_SHOW} RETURNING {SLOW_CALL}", SELL_TO_A, "COMMIT")


def test_control_with_slow_second_statement(running_cluster):
    check_sales(running_cluster, "BEGIN", UPDATE_SHOW, f"SELECT {SLOW_CALL}", SELL_TO_A, "COMMIT")
