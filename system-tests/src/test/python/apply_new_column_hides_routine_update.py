#!/usr/bin/python3
"""A routine's update is lost if the routine then adds a column to a row type that the row contains.

Class: lost data. Promises: S1, B1.
Trigger: a function in RETURNING updates its statement's row, and runs ALTER TABLE ... ADD COLUMN.
Expected: the replicas store the function's update, or the statement gets 0A000.
Cause of the bug: the check compared images, whose fields differ before and after the command.
Control: the routine alters an unrelated table.
"""

from apply_support import check_replicas, format_error, try_execute
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute(f"""
            CREATE TABLE addresses (city text);
            CREATE TABLE notes (body text);
            CREATE TABLE accounts (id int PRIMARY KEY, address addresses, state text, login text);
            INSERT INTO accounts VALUES (1, ROW('Oslo'), 'new', NULL);
            CREATE FUNCTION assign_login() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                UPDATE accounts SET login = 'fan';
                ALTER TABLE {'notes' if is_control else 'addresses'} ADD COLUMN country text;
                RETURN 1;
            END $$""")
        error = try_execute(cluster.connect(), "UPDATE accounts SET state = 'active' RETURNING assign_login()")
        if error:
            return error.pgcode == "0A000", f"refused: {format_error(error)}"
        return check_replicas(cluster, "SELECT state, login FROM accounts", [("active", "fan")])


run_reproducer(reproduce)
