#!/usr/bin/python3
"""Wrong answer (C7, S1): lastval() returns another table's id after an INSERT into a temporary table.

Trigger: the temporary table has an identity column.
Expected: lastval() and currval() return the id of the new row.
Actual: lastval() returns the session's previous value from another sequence, and currval() gets 55000.
Cause: sequences.sql replaces both functions with reads of the agent's session variables. The identity column of a
temporary table uses the server's own nextval, which reports nothing to the agent.
The control uses a serial column.
"""

import psycopg2.errors

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    column_type = "serial" if is_control else "int GENERATED ALWAYS AS IDENTITY"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 900) PRIMARY KEY)")
        execute(connection, f"CREATE TEMPORARY TABLE staged_orders (id {column_type})")
        execute(connection, "INSERT INTO orders DEFAULT VALUES")
        [(row_id,)] = execute(connection, "INSERT INTO staged_orders DEFAULT VALUES RETURNING id")
        [(last_value,)] = execute(connection, "SELECT lastval()")
        try:
            [(current_value,)] = execute(connection, "SELECT currval(pg_get_serial_sequence('staged_orders', 'id'))")
        except psycopg2.errors.ObjectNotInPrerequisiteState as error:
            current_value = f"SQLSTATE {error.pgcode}"
    return last_value == current_value == row_id, f"lastval={last_value}, currval={current_value}, expected {row_id}"


run_reproducer(reproduce)
