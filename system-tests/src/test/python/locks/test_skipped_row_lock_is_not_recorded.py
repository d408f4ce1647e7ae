"""At READ COMMITTED, the lock of a row that a write has skipped must conflict with a later holder at snapshot isolation.

Trigger: a seller at READ COMMITTED locks the show with an upsert that has WHERE false on a table with a trigger, or with an
UPDATE that a trigger skips. It counts and inserts the last ticket. A seller with an older snapshot then locks the row, counts
and inserts.
Former cause: a statement with user code recorded lock markers only for the tables that it held in ROW SHARE mode.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute, try_execute_all

TOUCH_FUNCTION = "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END'"
SKIP_FUNCTION = """CREATE FUNCTION skip_equal() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN IF NEW IS DISTINCT FROM OLD THEN RETURN NEW; END IF; RETURN NULL; END'"""
LOCK_BY_UPSERT = "INSERT INTO shows (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET capacity = 0 WHERE false"
LOCK_BY_UPDATE = "UPDATE shows SET capacity = capacity WHERE id = 1"
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE (SELECT count(*) FROM tickets) < 1"
CASES = [("touch", LOCK_BY_UPSERT), ("skip_equal", LOCK_BY_UPDATE), ("suppress_redundant_updates_trigger", LOCK_BY_UPDATE)]


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as started_cluster:
        started_cluster.retry_transaction(f"{TOUCH_FUNCTION}; {SKIP_FUNCTION}")
        yield started_cluster


def sell_last_ticket(cluster, trigger_function, lock_sql, first_level):
    """Returns the buyers of the one ticket."""
    cluster.retry_transaction(f"""DROP TABLE IF EXISTS shows, tickets; CREATE TABLE tickets (fan text PRIMARY KEY);
        CREATE TABLE shows (id int PRIMARY KEY, capacity int DEFAULT 1, updated_at timestamptz); INSERT INTO shows VALUES (1);
        CREATE TRIGGER before_update BEFORE UPDATE ON shows FOR EACH ROW EXECUTE FUNCTION {trigger_function}()""")
    with contextlib.closing(cluster.connect(dispatcher=1)) as first, contextlib.closing(cluster.connect(dispatcher=2)) as second:
        execute(second, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT capacity FROM shows WHERE id = 1")
        assert not try_execute_all(first, f"BEGIN ISOLATION LEVEL {first_level}", lock_sql, SELL_TICKET % "A", "COMMIT")
        print(try_execute_all(second, "SELECT FROM shows WHERE id = 1 FOR UPDATE", SELL_TICKET % "B", "COMMIT"))
    return cluster.execute("SELECT fan FROM tickets ORDER BY fan")


@pytest.mark.parametrize("trigger_function, lock_sql", CASES)
def test_last_ticket_is_sold_once(cluster, trigger_function, lock_sql):
    assert sell_last_ticket(cluster, trigger_function, lock_sql, "READ COMMITTED") == [("A",)]


def test_control_with_first_seller_at_snapshot_isolation(cluster):
    assert [sell_last_ticket(cluster, *case, "REPEATABLE READ") for case in CASES] == [[("A",)]] * len(CASES)
