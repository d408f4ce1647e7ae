"""pg_stat_activity garbles the query of a LATIN1 session, and then gives 22P05 to LATIN1 readers.

Trigger: a non-ASCII character in a query with client_encoding LATIN1.
Cause (inferred from U+FFFD
  in the error): the query's bytes are decoded as UTF-8.
"""

import pytest

from support.known_issues import known_issue
from support.sql import try_execute


@known_issue("rows None, SQLSTATE 22P05")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_activity_ignores_client_encoding(cluster):
    connection = cluster.connect(client_encoding="LATIN1")
    sql = "SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid() AND query <> 'é'"
    rows, sqlstate = try_execute(connection, sql)
    assert rows == [(sql,)], f"rows {rows}, SQLSTATE {sqlstate}"
