"""An identity column stores a value that nextval has already returned to another session.

Trigger: a row's expression inserts into the same table in a block that rolls back.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(dispatchers=1)
def test_nested_rollback_repeats_identity(cluster):
    first, second = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(first, """
        CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY, seat int PRIMARY KEY CHECK (seat > 0));
        CREATE FUNCTION get_seat() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            BEGIN INSERT INTO orders (seat) VALUES (0);
            EXCEPTION WHEN check_violation THEN NULL; END;
            RETURN 1;
        END $$""")
    execute(second, "BEGIN")
    execute(second, "INSERT INTO orders (seat) VALUES (2)")
    execute(first, "INSERT INTO orders (seat) VALUES (get_seat())")
    execute(second, "COMMIT")
    rows = execute(first, "SELECT id, seat FROM orders ORDER BY 2")
    assert len({row[0] for row in rows}) == len(rows), f"orders (id, seat): {rows}"
