"""A write through a view must not land in the view's old table after a migration has replaced the view and copied that table.

Trigger: BEGIN; CREATE OR REPLACE VIEW seats AS SELECT * FROM seats_v2; INSERT INTO seats_v2 SELECT * FROM seats_v1; COMMIT, at
either isolation level. Another session inserts into the view meanwhile. One server makes it wait, and stores the row in
seats_v2.
Former cause: the lock of a view had no name, so it was not leased, closed or certified.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, retry_transaction

SCHEMA = """
    DROP SCHEMA IF EXISTS sale CASCADE;
    CREATE SCHEMA sale;
    CREATE TABLE sale.seats_v1 (id int PRIMARY KEY);
    CREATE TABLE sale.seats_v2 (id int PRIMARY KEY);
    """
CREATE_VIEW = "CREATE VIEW sale.seats AS SELECT * FROM sale.seats_v1"
COPY_ROWS = "INSERT INTO sale.seats_v2 SELECT * FROM sale.seats_v1"
VIEW_SWITCHES = {
    "replace": ("CREATE OR REPLACE VIEW sale.seats AS SELECT * FROM sale.seats_v2", COPY_ROWS),
    "drop_and_create": ("DROP VIEW sale.seats", "CREATE VIEW sale.seats AS SELECT * FROM sale.seats_v2", COPY_ROWS),
}
TABLE_SWITCH = ("ALTER TABLE sale.seats RENAME TO seats_v1", COPY_ROWS, "ALTER TABLE sale.seats_v2 RENAME TO seats")
LEVELS = ["read committed", "repeatable read"]
ROUND_COUNT = 3
WRITER_START_SECONDS = 0.5


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def run_migration_beside_writer(connect, level, setup, migration):
    """Returns the ids in sale.seats, after the acknowledged insertions of 1 and 2."""
    with contextlib.closing(connect()) as migrator, contextlib.closing(connect()) as application, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        for connection in (migrator, application):
            execute(connection, f"SET default_transaction_isolation = '{level}'")
        retry_transaction(migrator, SCHEMA + setup)
        retry_transaction(application, "INSERT INTO sale.seats VALUES (1)")
        execute_all(migrator, "BEGIN", *migration)
        insertion = executor.submit(retry_transaction, application, "INSERT INTO sale.seats VALUES (2)")
        concurrent.futures.wait([insertion], timeout=WRITER_START_SECONDS)
        execute(migrator, "COMMIT")
        assert insertion.result() == 1
        return [seat_id for (seat_id,) in retry_transaction(application, "SELECT id FROM sale.seats ORDER BY id")]


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("switch", VIEW_SWITCHES)
def test_view_has_acknowledged_row(running_cluster, switch, level):
    results = [run_migration_beside_writer(running_cluster.connect, level, CREATE_VIEW, VIEW_SWITCHES[switch])
               for _ in range(ROUND_COUNT)]
    assert results == [[1, 2]] * ROUND_COUNT, f"ids in the view after each round: {results}"


def test_control_with_table_instead_of_view(running_cluster):
    setup = "ALTER TABLE sale.seats_v1 RENAME TO seats"
    results = [run_migration_beside_writer(running_cluster.connect, "read committed", setup, TABLE_SWITCH)
               for _ in range(ROUND_COUNT)]
    assert results == [[1, 2]] * ROUND_COUNT, f"ids in the table after each round: {results}"
