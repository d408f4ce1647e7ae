"""`bench` refuses to drop a table that it did not create, also in a database in which it has run before.

Trigger: `bench on-sale` runs on a new cluster. The application's migration then replaces the benchmark's `orders` with its own,
and `bench` runs again, for example to warm up restarted nodes.
"""

import pytest

from support.cluster import Cluster
from support.sql import execute_with_retry

LOAD_COMMAND = "bench", "on-sale", "--scale=1", "--load-only", "--load-connections=1"
MIGRATION = """
    DROP TABLE IF EXISTS payments;
    DROP TABLE IF EXISTS orders;
    CREATE TABLE orders (id int PRIMARY KEY, buyer text);
    INSERT INTO orders VALUES (1, 'customer')"""


def check_rows_after_bench(has_earlier_run, engine):
    with Cluster(engine, replicas=1, dispatchers=1) as cluster:
        # The second load replaces the tables of the first.
        for _ in range(2 if has_earlier_run else 0):
            cluster.run_command(*LOAD_COMMAND)
        cluster.retry_transaction(MIGRATION)
        result = cluster.run_command(*LOAD_COMMAND, check=False)
        rows, error = execute_with_retry(cluster, "SELECT buyer FROM orders", 0)
        assert rows == [("customer",)], f"bench exited with {result.returncode} and dropped the application's orders: {error}"
        assert result.returncode != 0 and "table orders" in result.stderr, result.stderr


@pytest.mark.parametrize("engine", ["postgres", "embedded"])
def test_application_table_stays(engine):
    check_rows_after_bench(has_earlier_run=True, engine=engine)


def test_control_without_earlier_run():
    check_rows_after_bench(has_earlier_run=False, engine="embedded")
