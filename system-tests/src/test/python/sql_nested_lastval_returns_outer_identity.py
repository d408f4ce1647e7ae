"""In a function that an INSERT into orders calls, lastval() ignores the function's own INSERT.

Cause: the outer row gets its shared value only when lastval() asks for it. The control calls the function alone.
"""

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("""
            CREATE TABLE holds (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
            CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY, hold_id int);
            CREATE FUNCTION create_hold() RETURNS int LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO holds DEFAULT VALUES; RETURN lastval(); END'""")
        actual = cluster.retry_transaction(
            "SELECT create_hold()" if is_control else "INSERT INTO orders (hold_id) VALUES (create_hold()) RETURNING hold_id")
        expected = cluster.retry_transaction("TABLE holds")
    return actual == expected, f"lastval() is {actual}, expected {expected}"


run_reproducer(reproduce)
