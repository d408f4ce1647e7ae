"""An update of one row at READ COMMITTED must not abort the holder of another row's lock.

Trigger: `seats` has the usual BEFORE UPDATE trigger that sets updated_at. A buyer at snapshot isolation locks seat 2 FOR UPDATE
and updates it. Before its COMMIT, a client at READ COMMITTED updates seat 1 by its primary key.
Former cause: the writer recorded a lock marker for each table with a BEFORE trigger, and for the parent of each foreign key.
"""

import contextlib

import pytest

from support.sql import execute, execute_all, try_execute_all

SCHEMA = """CREATE TABLE seats (id int PRIMARY KEY, fan text, updated_at timestamptz); INSERT INTO seats VALUES (1), (2);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';"""
TRIGGER = "CREATE TRIGGER touch BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION touch()"
ATTEMPT_COUNT = 5


def check_purchases(cluster, trigger, write="UPDATE seats SET fan = 'A' WHERE id = 1"):
    cluster.retry_transaction(SCHEMA + trigger)
    sqlstates = []
    with contextlib.closing(cluster.connect()) as buyer, contextlib.closing(cluster.connect()) as writer:
        execute(writer, "SET default_transaction_isolation = 'read committed'")
        for attempt in range(ATTEMPT_COUNT):
            execute_all(buyer, "BEGIN", "SELECT fan FROM seats WHERE id = 2 FOR UPDATE")
            execute(writer, write)
            sqlstates.append(try_execute_all(buyer, f"UPDATE seats SET fan = 'B{attempt}' WHERE id = 2", "COMMIT"))
    assert sqlstates == [None] * ATTEMPT_COUNT, f"errors of the only holder of seat 2: {sqlstates}"


@pytest.mark.cluster(dispatchers=1)
def test_holder_of_other_row_commits(shared_cluster):
    check_purchases(shared_cluster, TRIGGER)


@pytest.mark.cluster(dispatchers=1)
def test_holder_commits_beside_reference_to_other_row(shared_cluster):
    child = """CREATE TABLE orders (seat_id int REFERENCES seats, updated_at timestamptz);
        CREATE TRIGGER touch BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION touch()"""
    check_purchases(shared_cluster, child, "INSERT INTO orders VALUES (1)")


@pytest.mark.cluster(dispatchers=1)
def test_control_without_trigger(shared_cluster):
    check_purchases(shared_cluster, "")
