"""A routine's update is lost if the routine then adds a column to a row type that the row contains.

Trigger: a function in RETURNING updates its statement's row, and runs ALTER TABLE ... ADD COLUMN.
Expected: the replicas store the function's update, or the statement gets 0A000.
Former cause: the check compared images, whose fields differ before and after the command.
"""

import pytest

from support.replicas import check_replicas
from support.sql import execute_until_error, format_error


@pytest.mark.cluster(dispatchers=1)
def test_new_column_hides_routine_update(shared_cluster):
    shared_cluster.execute("""
        CREATE TABLE addresses (city text);
        CREATE TABLE notes (body text);
        CREATE TABLE accounts (id int PRIMARY KEY, address addresses, state text, login text);
        INSERT INTO accounts VALUES (1, ROW('Oslo'), 'new', NULL);
        CREATE FUNCTION assign_login() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            UPDATE accounts SET login = 'fan';
            ALTER TABLE addresses ADD COLUMN country text;
            RETURN 1;
        END $$""")
    error = execute_until_error(shared_cluster.connect(), "UPDATE accounts SET state = 'active' RETURNING assign_login()")
    if error:
        assert error.pgcode == "0A000", f"refused: {format_error(error)}"
        return
    check_replicas(shared_cluster, "SELECT state, login FROM accounts", [("active", "fan")])
