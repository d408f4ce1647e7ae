"""A unique index whose function compares `citext` values sells no seat twice.

Trigger: the predicate of a partial unique index calls a PL/pgSQL function that compares a `citext` with `=`.

Former cause: the applier used another path than `pg_catalog` only after an error. Without `public`, `=` resolves to the
case-sensitive operator of `text` through an implicit cast, so the index lacked the committed row.
"""

import psycopg2
import pytest

SCHEMA = """
    CREATE FUNCTION is_sold(status citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN status {} 'sold'; END$$;
    CREATE TABLE sales (id serial PRIMARY KEY, seat int, status citext, buyer text);
    CREATE UNIQUE INDEX ON sales (seat) WHERE is_sold(status)"""


def check_sales(cluster, operator):
    cluster.retry_transaction("CREATE EXTENSION citext")
    cluster.retry_transaction(SCHEMA.format(operator))
    for replica, buyer in (1, "A"), (2, "B"):
        try:
            cluster.retry_transaction("INSERT INTO sales (seat, status, buyer) VALUES (1, 'Sold', %s)", [buyer], replica=replica)
        except psycopg2.errors.UniqueViolation:
            pass
    buyers = [buyer for (buyer,) in cluster.retry_transaction("SELECT buyer FROM sales WHERE seat = 1 ORDER BY id")]
    assert buyers == ["A"], f"buyers of seat 1: {buyers}; verify printed: {cluster.run_command('verify', check=False).stdout}"


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_seat_is_sold_once(cluster):
    check_sales(cluster, "=")


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_replica_that_missed_the_build_finds_the_operator(cluster):
    cluster.retry_transaction("CREATE EXTENSION citext")
    table_sql, index_sql = SCHEMA.format("=").split("CREATE UNIQUE INDEX")
    cluster.retry_transaction(table_sql + "INSERT INTO sales (seat, status) VALUES (1, 'Sold')")
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.retry_transaction("CREATE UNIQUE INDEX CONCURRENTLY" + index_sql)
    cluster.run_command("cluster", "start-node", "replica-2")
    with pytest.raises(psycopg2.errors.UniqueViolation):
        cluster.retry_transaction("INSERT INTO sales (seat, status) VALUES (1, 'Sold')", replica=2)


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_control_with_qualified_operator(cluster):
    check_sales(cluster, "OPERATOR(public.=)")
