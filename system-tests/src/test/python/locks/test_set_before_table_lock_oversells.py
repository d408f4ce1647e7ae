"""After a SET or a NOTIFY, a transaction that waits in LOCK TABLE must not count old rows and commit.

Trigger: at snapshot isolation, two sellers run BEGIN; SET lock_timeout = '5s'; LOCK TABLE tickets IN EXCLUSIVE MODE; count;
INSERT.
Former cause: the agent's own query for these statements took the snapshot. The lock still counted as preceding it, which
exempted the table from certification.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.sql import execute, execute_all, try_execute_all

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
LOCK_TABLE = "LOCK TABLE tickets IN EXCLUSIVE MODE"
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE (SELECT count(*) FROM tickets) < 1"
PREFIXES = [["SET lock_timeout = '5s'"], ["SET LOCAL app.tenant = 'north'"], ["NOTIFY sales"],
            ["SET LOCAL lock_timeout = '5s'", "SAVEPOINT sale"]]


@pytest.fixture(scope="module")
def servers():
    with Cluster() as cluster, Source(cluster) as server:
        cluster.retry_transaction("CREATE TABLE tickets (fan text PRIMARY KEY)")
        server.execute("CREATE TABLE tickets (fan text PRIMARY KEY)")
        yield server, cluster


def sell_last_ticket(server, prefix):
    """Returns the buyers of the one ticket."""
    server.execute("DELETE FROM tickets")
    with contextlib.closing(server.connect()) as first, contextlib.closing(server.connect()) as second, \
            ThreadPoolExecutor() as executor:
        execute_all(first, BEGIN, *prefix, LOCK_TABLE, SELL_TICKET % "A")
        sale = executor.submit(try_execute_all, second, BEGIN, *prefix, LOCK_TABLE, SELL_TICKET % "B", "COMMIT")
        wait([sale], 0.5)
        execute(first, "COMMIT")
        print("error of the second seller:", sale.result())
    return server.execute("SELECT fan FROM tickets ORDER BY fan")


@pytest.mark.parametrize("prefix", PREFIXES, ids="; ".join)
def test_last_ticket_is_sold_once(servers, prefix):
    assert [sell_last_ticket(server, prefix) for server in servers] == [[("A",)], [("A",)]]


def test_control_with_lock_first(servers):
    assert [sell_last_ticket(server, []) for server in servers] == [[("A",)], [("A",)]]
