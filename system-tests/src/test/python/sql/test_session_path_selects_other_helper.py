"""An index scan misses a row if the writer's own `search_path` selects another helper than the default path.

Trigger: an index function calls a helper without a schema. Two schemas have one of that name, and only the session's path
prefers the second.

Cause: replicas run the function as the table's owner, and so use no path that a writer can choose.
"""

import pytest

from support.known_issues import known_issue

SCHEMA = """
    CREATE FUNCTION get_offset() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 10; END';
    CREATE SCHEMA arena; CREATE FUNCTION arena.get_offset() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 50; END';
    CREATE FUNCTION get_seat(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 + get_offset(); END';
    CREATE TABLE sales (position int); CREATE INDEX ON sales (get_seat(position))"""
COUNT_SALES = "SET enable_seqscan = off; SELECT count(*) FROM sales WHERE get_seat(position) = get_seat(1) AND random() >= 0"


def check_index(cluster, search_path):
    cluster.retry_transaction(SCHEMA)
    cluster.retry_transaction("INSERT INTO sales VALUES (1)", options=f"-csearch_path={search_path}")
    counts = [cluster.retry_transaction(COUNT_SALES, options=f"-csearch_path={search_path} -clazyrep.replica=replica-{replica}")
              for replica in (1, 2)]
    assert counts == [[(1,)], [(1,)]], f"the index scans count {counts}"


@known_issue("the index scans count")
@pytest.mark.cluster(dispatchers=1)
def test_index_finds_row(cluster):
    check_index(cluster, "arena,public")


@pytest.mark.cluster(dispatchers=1)
def test_control_with_default_order(cluster):
    check_index(cluster, "public,arena")
