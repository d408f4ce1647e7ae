"""An autocommit statement that inserts a parent and its child must succeed beside an unrelated INSERT.

Promise: a transaction that arrives whole is retried for 5 s. READ COMMITTED gives 40001 only for the documented causes.
Trigger: INSERT ... VALUES ((SELECT id FROM parent)), where the WITH query inserts into the same table with an identity
  column. Another session inserts one row while the statement waits for a row lock.
Expected: the statement succeeds, after a retry if necessary.
"""

import concurrent.futures

import pytest

from support.sql import execute, try_execute
from support.waiting import wait_until

INSERTION = """
    WITH parent AS (INSERT INTO comments (topic_id) SELECT id FROM topics FOR SHARE RETURNING id)
    INSERT INTO comments (parent_id) VALUES ((SELECT id FROM parent))"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_nested_identity_insert_gets_40001(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first, second = cluster.connect(), cluster.connect()
        execute(first, """
            CREATE TABLE comments (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, topic_id int, parent_id int);
            CREATE TABLE topics (id int PRIMARY KEY);
            INSERT INTO topics VALUES (1)""")
        execute(first, "SET default_transaction_isolation = 'read committed'")
        execute(second, "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE topics FOR UPDATE")
        future = executor.submit(try_execute, first, INSERTION)
        if not wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"), 20):
            raise RuntimeError("the statement did not wait for a lock")
        execute(second, "INSERT INTO comments (topic_id) VALUES (1)")
        execute(second, "COMMIT")
        _, error = future.result(30)
    assert error is None, f"SQLSTATE of the statement: {error}"
