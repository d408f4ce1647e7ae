"""One SELECT with 18 nested subqueries in FROM stops all replicas of the embedded engine.

Trigger: SELECT * FROM (SELECT * FROM (...) t) t over a table with one row, with statement_timeout = 2 s.
Expected: the row, 57014, 54001 or 0A000. Other sessions continue.
Former cause: planning takes time and memory that are exponential in the depth, in H2 and in
  ExpressionAdapter.Pass.adaptStatement. H2Transaction.run plans on the agent's event loop, without a deadline or a
  check for cancellation. The dispatcher sends the statement to the next replica when one is silent.
"""

import threading

import pytest

from support.sql import execute, find_error, find_login_error
from support.waiting import wait_until

RECOVERY_TIMEOUT_SECONDS = 30


@pytest.mark.cluster(engine="embedded")
def test_nested_subqueries_stop_embedded(cluster):
    depth = 18
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    client = cluster.connect()
    execute(client, "SET statement_timeout = 2000")
    query = "SELECT * FROM " + "(SELECT * FROM " * depth + "seats" + ") t" * depth
    thread = threading.Thread(target=lambda: (find_error(client, query), client.close()), daemon=True)
    thread.start()
    thread.join(15)
    if wait_until(lambda: find_login_error(cluster, dispatcher=2) is None, RECOVERY_TIMEOUT_SECONDS):
        return
    pytest.fail(f"{RECOVERY_TIMEOUT_SECONDS} s after a query of depth {depth}, a new session gets "
                f"{find_login_error(cluster, dispatcher=2)!r}")
