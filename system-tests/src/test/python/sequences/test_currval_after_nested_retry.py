"""A row stores the previous row's id, because currval omits the draw of the running INSERT.

Trigger: a function in an INSERT into orders catches a failed INSERT into holds, inserts another hold, and reads currval
  of orders.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_currval_after_nested_retry(cluster):
    connection = cluster.connect()
    execute(connection, """
        CREATE TABLE holds (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, seat int UNIQUE, order_id int);
        CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY, seat int);
        CREATE FUNCTION hold_seat(first_seat int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            FOR candidate IN first_seat .. 9 LOOP
                BEGIN
                    INSERT INTO holds (seat, order_id) VALUES (candidate, NULL);
                    UPDATE holds SET order_id = currval('orders_id_seq') WHERE seat = candidate;
                    RETURN candidate;
                EXCEPTION WHEN unique_violation THEN NULL;
                END;
            END LOOP;
        END $$""")
    execute(connection, "INSERT INTO orders (seat) VALUES (hold_seat(1))")
    execute(connection, "INSERT INTO orders (seat) VALUES (hold_seat(1))")
    holds = execute(connection, "SELECT seat, order_id FROM holds ORDER BY 1")
    orders = execute(connection, "SELECT seat, id FROM orders ORDER BY 1")
    assert holds == orders == [(1, 100), (2, 101)], f"holds {holds}, orders {orders}"
