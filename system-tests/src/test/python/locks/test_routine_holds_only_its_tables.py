"""At snapshot isolation, a transaction that has run a routine on another replica must delay only the locks of its tables.

Former cause: it counted as a holder of all tables, so the drain of any table aborted it unless it could move.
"""

import contextlib

import pytest

from support.home import find_home, wait_for_lease_release
from support.known_issues import known_issue
from support.sql import begin_on_replica, try_execute

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1);
    CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1);
    CREATE FUNCTION edit_note() RETURNS void LANGUAGE plpgsql AS $$BEGIN UPDATE notes SET body = 'edited'; END$$;
    CREATE FUNCTION edit_dynamically() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'DELETE FROM notes'; END$$"""

pytestmark = pytest.mark.cluster(dispatchers=1)


def commit_beside_statement(cluster, routine, statement):
    """Returns the SQLSTATE of the COMMIT of a caller of `routine` that cannot move, after `statement` has run at home."""
    cluster.retry_transaction(SCHEMA)
    home = find_home(cluster)
    wait_for_lease_release(cluster)
    with contextlib.closing(begin_on_replica(cluster, f"replica-{3 - home}", f"SELECT clock_timestamp(), {routine}()")) as writer:
        cluster.execute(statement, replica=home)
        return try_execute(writer, "COMMIT")[1]


@pytest.mark.parametrize("statement", ["TABLE shows FOR UPDATE", "ALTER TABLE shows ADD note text"])
def test_lock_of_another_table_spares_the_caller(cluster, statement):
    assert commit_beside_statement(cluster, "edit_note", statement) is None
    assert cluster.execute("SELECT body FROM notes") == [("edited",)]


def test_lock_of_the_routines_row_aborts_the_caller(cluster):
    assert commit_beside_statement(cluster, "edit_note", "TABLE notes FOR UPDATE") == "40001"


@known_issue("SQLSTATE of the commit: 40001")
def test_lock_of_another_table_spares_the_caller_of_dynamic_sql(cluster):
    sqlstate = commit_beside_statement(cluster, "edit_dynamically", "TABLE shows FOR UPDATE")
    assert sqlstate is None, f"SQLSTATE of the commit: {sqlstate}"
