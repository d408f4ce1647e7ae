"""A migration function must not get 0A000 if an INSERT into another table calls it.

Promise: DDL in a routine is refused only after the routine changed a row that its statement also wrote.
Trigger: INSERT INTO migrations SELECT migrate(). The function adds a column of a domain, fills it, sets NOT NULL and
  inserts another row.
Expected: the migration commits.
Former cause: the check refused every later row of a table with text images. See check_capture_order.
"""

import pytest

from support.sql import execute, try_execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_logged_migration_function_refused(shared_cluster):
    connection = shared_cluster.connect()
    execute(connection, """
        CREATE TABLE items (id int PRIMARY KEY);
        CREATE TABLE migrations (version int);
        CREATE DOMAIN quantity AS int;
        INSERT INTO items VALUES (1);
        CREATE FUNCTION migrate() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN
          ALTER TABLE items ADD stock quantity;
          UPDATE items SET stock = 0;
          ALTER TABLE items ALTER stock SET NOT NULL;
          INSERT INTO items VALUES (2, 5);
          RETURN 1;
        END $$""")
    _, error = try_execute(connection, ("INSERT INTO migrations ") + "SELECT migrate()")
    rows = execute(connection, "TABLE items ORDER BY id")
    assert rows == [(1, 0), (2, 5)], f"SQLSTATE of the migration: {error}; rows: {rows}"
