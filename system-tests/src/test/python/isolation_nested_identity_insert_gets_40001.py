#!/usr/bin/python3
"""An autocommit statement that inserts a parent and its child must succeed beside an unrelated INSERT.

Promise: a transaction that arrives whole is retried for 5 s. READ COMMITTED gives 40001 only for the documented causes.
Trigger: INSERT ... VALUES ((SELECT id FROM parent)), where the WITH query inserts into the same table with an identity
  column. Another session inserts one row while the statement waits for a row lock. The control omits that row.
Expected: the statement succeeds, after a retry if necessary.
"""

import concurrent.futures

from harness import Cluster, execute, run_reproducer, wait_until
from isolation_support import try_execute

INSERTION = """
    WITH parent AS (INSERT INTO comments (topic_id) SELECT id FROM topics FOR SHARE RETURNING id)
    INSERT INTO comments (parent_id) VALUES ((SELECT id FROM parent))"""


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, \
            concurrent.futures.ThreadPoolExecutor() as executor:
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
        if not is_control:
            execute(second, "INSERT INTO comments (topic_id) VALUES (1)")
        execute(second, "COMMIT")
        _, error = future.result(30)
    return error is None, f"SQLSTATE of the statement: {error}"


run_reproducer(reproduce)
