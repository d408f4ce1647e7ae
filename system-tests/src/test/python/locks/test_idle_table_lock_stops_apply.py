"""An idle transaction with a table lock stops its replica's apply after any role change.

Trigger: a function with an SQL-standard body reads table prices. A session runs BEGIN and LOCK TABLE prices, and stays
  idle. Another runs CREATE ROLE.
Expected: the replica applies the later commits, if necessary after it has aborted the idle transaction.
Former cause: as in test_reload_with_ddl_hangs_cluster.py. pg_get_function_sqlbody in CodeIndex and RoutineFacts waits
  on TransactionExecutor's catalogConnection, which BlockerResolver does not watch.
"""

import pytest

from support.home import find_home, find_other_replica
from support.sql import execute, find_error
from support.waiting import wait_until


def test_idle_table_lock_stops_apply(cluster):
    body = "RETURN (SELECT count(*) FROM prices)"
    cluster.execute("CREATE TABLE prices (id int PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY)")
    cluster.execute(f"CREATE FUNCTION count_prices() RETURNS bigint LANGUAGE sql STABLE {body}")
    holder, reader = cluster.connect(), cluster.connect(replica=find_home(cluster))
    execute(holder, "BEGIN")
    execute(holder, "LOCK TABLE prices")
    cluster.execute("CREATE ROLE analyst")
    cluster.execute("INSERT INTO seats VALUES (1)", replica=find_other_replica(cluster))
    if wait_until(lambda: find_error(reader, "SELECT * FROM seats") is None, 30):
        return
    pytest.fail(f"after 30 s, a read of seats at home gets {find_error(reader, 'SELECT * FROM seats')!r}")
