"""pg_stat_activity shows the query of a LATIN1 session.

Trigger: a non-ASCII character in a query with client_encoding LATIN1.
Former cause: the query's bytes were decoded as UTF-8.
"""

import pytest

from support.sql import try_execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_activity_ignores_client_encoding(cluster):
    connection = cluster.connect(client_encoding="LATIN1")
    sql = "SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid() AND query <> 'é'"
    rows, sqlstate = try_execute(connection, sql)
    assert rows == [(sql,)], f"rows {rows}, SQLSTATE {sqlstate}"
