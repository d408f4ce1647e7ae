"""An identity column stores a value that nextval has already returned to another session.

Promise: S26. Trigger: a row's expression inserts into the same table in a block that rolls back.
Cause (inferred): the rollback removes the outer row's pending entry, so its native value counts as explicit.
`--control` omits the rollback.
"""

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        first, second = cluster.connect(replica=1), cluster.connect(replica=2)
        execute(first, f"""
            CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY, seat int PRIMARY KEY CHECK (seat > 0));
            CREATE FUNCTION get_seat() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                BEGIN INSERT INTO orders (seat) VALUES ({9 if is_control else 0});
                EXCEPTION WHEN check_violation THEN NULL; END;
                RETURN 1;
            END $$""")
        execute(second, "BEGIN")
        execute(second, "INSERT INTO orders (seat) VALUES (2)")
        execute(first, "INSERT INTO orders (seat) VALUES (get_seat())")
        execute(second, "COMMIT")
        rows = execute(first, "SELECT id, seat FROM orders ORDER BY 2")
        return len({row[0] for row in rows}) == len(rows), f"orders (id, seat): {rows}"


run_reproducer(reproduce)
