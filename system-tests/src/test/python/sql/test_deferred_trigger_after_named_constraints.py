"""COMMIT gets 0A000 if a deferred trigger queues another one, after SET CONSTRAINTS with a name.

Expected: the nested triggers fire in the order of PostgreSQL. 0A000 remains only if a mode is uncertain.
Former cause: the agent fires deferred triggers with SET CONSTRAINTS ALL IMMEDIATE, and could restore only the initial
  modes. See ConstraintModes.java.
"""

import pytest

from support.sql import execute, execute_all, try_execute

# The trigger of seat 1 inserts seat 2. That seat's trigger fires inside the insertion unless it is deferred.
CREATE_SCHEMA_SQL = """
    CREATE TABLE seats (id int);
    CREATE TABLE unrelated (id int UNIQUE DEFERRABLE);
    CREATE TABLE events (number serial, label text);
    CREATE FUNCTION add_next_seat() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.id = 1 THEN
            {trigger_statement};
            INSERT INTO seats VALUES (2);
        END IF;
        INSERT INTO events (label) VALUES (NEW.id);
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER next_seat AFTER INSERT ON seats DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION add_next_seat();
    CREATE CONSTRAINT TRIGGER last_seat AFTER INSERT ON seats DEFERRABLE INITIALLY {initial_mode}
        FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION add_next_seat()"""

DEFERRED_ORDER = [("1",), ("2",)]
IMMEDIATE_ORDER = [("2",), ("1",)]

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def commit_first_seat(cluster, initial_mode, trigger_statement, statements):
    """Returns the SQLSTATE of COMMIT, and the order in which the triggers have ended."""
    connection = cluster.connect()
    execute_all(connection, CREATE_SCHEMA_SQL.format(initial_mode=initial_mode, trigger_statement=trigger_statement),
                "BEGIN", *statements, "INSERT INTO seats VALUES (1)")
    return try_execute(connection, "COMMIT")[1], execute(connection, "SELECT label FROM events ORDER BY number")


@pytest.mark.parametrize("initial_mode, trigger_statement, statements, expected_order", [
    ("DEFERRED", "SET CONSTRAINTS last_seat DEFERRED", [], DEFERRED_ORDER),
    ("IMMEDIATE", "SET CONSTRAINTS last_seat IMMEDIATE", [], IMMEDIATE_ORDER),
    ("IMMEDIATE", "NULL", ["SET CONSTRAINTS public.last_seat, unrelated_id_key DEFERRED"], DEFERRED_ORDER),
    ("IMMEDIATE", "SET CONSTRAINTS last_seat DEFERRED", ["SET CONSTRAINTS last_seat DEFERRED"], DEFERRED_ORDER),
    ("DEFERRED", "NULL", ["SET CONSTRAINTS last_seat IMMEDIATE"], IMMEDIATE_ORDER),
    ("IMMEDIATE", "NULL", ["SET CONSTRAINTS ALL DEFERRED", "SET CONSTRAINTS last_seat IMMEDIATE"], IMMEDIATE_ORDER),
    ("IMMEDIATE", "NULL", ["SET CONSTRAINTS last_seat IMMEDIATE", "SET CONSTRAINTS ALL DEFERRED"], DEFERRED_ORDER)])
def test_nested_trigger_keeps_its_mode(shared_cluster, initial_mode, trigger_statement, statements, expected_order):
    assert commit_first_seat(shared_cluster, initial_mode, trigger_statement, statements) == (None, expected_order)


@pytest.mark.parametrize("statements", [
    ["DO 'BEGIN SET CONSTRAINTS last_seat DEFERRED; END'"],
    ["SET CONSTRAINTS last_seat IMMEDIATE", "DO 'BEGIN SET CONSTRAINTS ALL DEFERRED; END'"],
    ["SAVEPOINT a", "SET CONSTRAINTS last_seat DEFERRED", "ROLLBACK TO a"]])
def test_uncertain_mode_is_refused(shared_cluster, statements):
    assert commit_first_seat(shared_cluster, "IMMEDIATE", "NULL", statements) == ("0A000", [])
