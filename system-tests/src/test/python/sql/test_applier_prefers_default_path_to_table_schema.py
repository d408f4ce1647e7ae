"""The applier calls the helper of the table's own schema if no stored `search_path` names that schema.

Trigger: each tenant's schema has its own copy of the tables and functions, and so has `public`. A tenant's sessions set their
`search_path`. The database has the stored default `public`. An index function calls a helper without a schema.

Former cause: the stored defaults preceded the table's schema, so the row got the key of the other helper, and scans missed it.
"""

import pytest

SCHEMA = """
    CREATE FUNCTION public.get_row_size() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 10; END';
    CREATE SCHEMA arena; SET LOCAL search_path = arena;
    CREATE FUNCTION get_row_size() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 50; END';
    CREATE FUNCTION get_seat(int, int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 * get_row_size() + $2; END';
    CREATE TABLE sales (buyer text PRIMARY KEY, row_number int, position int);
    CREATE UNIQUE INDEX ON sales (get_seat(row_number, position))"""
FIND_BUYERS = "SET enable_seqscan = off; SELECT buyer FROM sales WHERE get_seat(row_number, position) = 51 AND random() >= 0"


def check_index(cluster):
    cluster.retry_transaction(SCHEMA)
    cluster.retry_transaction("INSERT INTO sales VALUES ('A', 1, 1)", options="-csearch_path=arena")
    rows = [cluster.retry_transaction(FIND_BUYERS, options=f"-csearch_path=arena -clazyrep.replica=replica-{replica}")
            for replica in (1, 2)]
    assert rows == [[("A",)], [("A",)]], f"the index scans of the replicas find {rows}"


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_index_finds_row(cluster):
    cluster.retry_transaction("ALTER DATABASE lazyrep SET search_path = public")
    check_index(cluster)


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_control_without_stored_default(cluster):
    check_index(cluster)
