"""CREATE TABLE ... REFERENCES beside CREATE UNIQUE INDEX CONCURRENTLY of its key stops every replica.

Trigger: one session builds a unique index concurrently, and another retries a CREATE TABLE whose foreign key needs that
  index. There is no fault.
Expected: the CREATE TABLE fails with 42830 or 40001 until the index has committed.
Former cause: the pending index is valid on its replica between the end of the build and complete_index_build
  (index-changes.sql), so the origin accepts the foreign key. is_plain_creation (footprint.sql) then skips the trial,
  and no replica has that index when it applies the statement.
"""

import concurrent.futures
import random
import time

from support.replicas import check_replicas
from support.sql import execute_until_error

DURATION_SECONDS = 60


def test_foreign_key_to_pending_index_stops_cluster(cluster):
    creation = "CREATE TABLE scans (ticket int REFERENCES tickets (code))"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.execute("""
            CREATE TABLE tickets (id int PRIMARY KEY, code int);
            INSERT INTO tickets SELECT id, id FROM generate_series(1, 30000) id""")
        first, second = cluster.connect(dispatcher=1), cluster.connect(dispatcher=2)
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            build = executor.submit(execute_until_error, first, "CREATE UNIQUE INDEX CONCURRENTLY codes ON tickets (code)")
            while not build.done() and time.monotonic() < deadline and execute_until_error(second, creation):
                time.sleep(random.uniform(0, 0.03))
            build.result()
            check_replicas(cluster, "SELECT min(id) FROM tickets", [(1,)])
            execute_until_error(first, "DROP TABLE IF EXISTS scans; DROP INDEX IF EXISTS codes")
