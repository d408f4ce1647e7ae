"""COMMIT gets 0A000 if a deferred trigger queues another one, after a routine or a ROLLBACK TO has changed that one's mode.

Cause: no function tells the mode of a named constraint, so ConstraintModes cannot restore it after it has
fired the deferred triggers.
"""

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute_all

SCHEMA = """CREATE TABLE seats (id int);
    CREATE FUNCTION add_seat() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO seats SELECT 2 WHERE NEW.id = 1; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER next_seat AFTER INSERT ON seats INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_seat();
    CREATE CONSTRAINT TRIGGER last_seat AFTER INSERT ON seats DEFERRABLE
        FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION add_seat()"""

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def find_commit_error(cluster, mode_sql):
    connection = cluster.connect()
    execute(connection, SCHEMA)
    return try_execute_all(connection, "BEGIN", mode_sql, "INSERT INTO seats VALUES (1)", "COMMIT")


@known_issue("COMMIT got 0A000")
def test_commit_after_change_in_routine(shared_cluster):
    sqlstate = find_commit_error(shared_cluster, "DO 'BEGIN SET CONSTRAINTS last_seat DEFERRED; END'")
    assert sqlstate is None, f"COMMIT got {sqlstate}"


def test_control_with_change_by_client(shared_cluster):
    assert find_commit_error(shared_cluster, "SET CONSTRAINTS last_seat DEFERRED") is None
