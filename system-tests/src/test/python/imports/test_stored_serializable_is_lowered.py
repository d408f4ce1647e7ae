"""A database whose stored default is SERIALIZABLE runs at snapshot isolation, and oversells.

Trigger: the source has ALTER DATABASE ... SET default_transaction_isolation = 'serializable', and is imported. Two
  concurrent transactions each count the sales, and sell the last ticket.
Expected: the check refuses or lists the setting, the cluster refuses the transactions, or one of them aborts.
"""

import contextlib

import psycopg2
import pytest

from support.imports import DATABASE, Source, run_import
from support.sql import execute

ASSIGNMENT = "SET default_transaction_isolation = 'serializable'"


def count_concurrent_sales(database, begin_sql):
    """Returns how many of two overlapping transactions have sold the only ticket."""
    sale_count = 0
    with contextlib.suppress(psycopg2.Error), contextlib.closing(database.connect()) as first, \
            contextlib.closing(database.connect()) as second:
        execute(first, "DELETE FROM sales")
        for fan_id, connection in enumerate((first, second)):
            execute(connection, begin_sql)
            assert execute(connection, "SELECT count(*) FROM sales") == [(0,)]
            execute(connection, "INSERT INTO sales VALUES (%s)", [fan_id])
        for connection in (first, second):
            execute(connection, "COMMIT")
            sale_count += 1
    return sale_count


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_stored_serializable_is_lowered(cluster):
    begin_sql = "BEGIN"
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (fan_id int PRIMARY KEY)")
        source.execute(f"ALTER DATABASE {DATABASE} {ASSIGNMENT}")
        sale_counts = {"source": count_concurrent_sales(source, begin_sql)}
        exit_code, output = run_import(cluster, source)
        is_listed = any("differs:" in line and "isolation" in line for line in output.splitlines())
        if exit_code != 0 and "cannot be replicated:" not in output:
            raise RuntimeError(output)
        if exit_code == 0 and not is_listed:
            sale_counts["imported default"] = count_concurrent_sales(cluster, begin_sql)
        with contextlib.suppress(psycopg2.Error):
            cluster.execute("CREATE TABLE IF NOT EXISTS sales (fan_id int PRIMARY KEY)")
            cluster.execute("ALTER DATABASE lazyrep RESET ALL")
            cluster.execute(f"ALTER ROLE lazyrep {ASSIGNMENT}")
            sale_counts["ALTER ROLE in the cluster"] = count_concurrent_sales(cluster, begin_sql)
        assert max(sale_counts.values()) <= 1, f"sales of the only ticket: {sale_counts}"
