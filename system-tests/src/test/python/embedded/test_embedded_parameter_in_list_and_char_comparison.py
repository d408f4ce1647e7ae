"""On the embedded engine, one untyped parameter with a trailing space is compared with a varchar and a char.

Expected: the rows of PostgreSQL, where the first use of the parameter decides its type.
Former cause: H2 overwrote the parameter's type with that of the char column.
"""

import psycopg
import pytest

from support.cluster import Cluster

CONDITIONS = [
    "label IN (%(code)s, 'z') AND code = %(code)s",
    "label IN (%(code)s, 'z') AND %(code)s = code",
    "label IN (%(code)s, 'z') AND code IN (%(code)s, 'z')",
    "label NOT IN (%(code)s, 'z') AND code >= %(code)s",
    "label IN (%(code)s, 'z') OR code <> %(code)s",
    "label = %(code)s AND code = %(code)s",
    "code = %(code)s AND label = %(code)s"]


def query_conditions(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int, label varchar(3) PRIMARY KEY, code char(3) UNIQUE)")
    cluster.retry_transaction("INSERT INTO seats VALUES (1, 'a ', 'a'), (2, 'a', 'b'), (3, 'b', 'c '), (4, 'c', NULL)")
    with psycopg.connect(**cluster.get_connection_options(), autocommit=True) as connection:
        return {(condition, code): sorted(connection.execute(f"SELECT id FROM seats WHERE {condition}", {"code": code}))
                for condition in CONDITIONS for code in ("a ", "a", "b ")}


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_parameter_in_list_and_char_comparison(cluster):
    with Cluster(replicas=1, dispatchers=1) as postgres_cluster:
        expected_rows = query_conditions(postgres_cluster)
    assert expected_rows[CONDITIONS[0], "a "] == [(1,)]
    assert query_conditions(cluster) == expected_rows
