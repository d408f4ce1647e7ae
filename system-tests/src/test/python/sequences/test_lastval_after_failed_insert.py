"""lastval() returns a value of the wrong sequence after a failed INSERT, so a payment gets another order's id.

Trigger: in a routine, an INSERT into an identity table succeeds, a second one fails and is caught, and a row is
  inserted into another identity table. No partitions are needed.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_lastval_after_failed_insert(cluster):
    connection = cluster.connect()
    execute(connection, """
        CREATE TABLE holds (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, seat int UNIQUE);
        CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY);
        CREATE TABLE payments (order_id int PRIMARY KEY)""")
    execute(connection, """DO $$ BEGIN
        INSERT INTO holds (seat) VALUES (1);
        BEGIN
            INSERT INTO holds (seat) VALUES (1);
        EXCEPTION WHEN unique_violation THEN NULL;
        END;
        INSERT INTO orders DEFAULT VALUES;
        INSERT INTO payments VALUES (lastval());
    END $$""")
    rows = execute(connection, "TABLE payments")
    assert rows == [(100,)], f"payments {rows}, expected [(100,)]"
