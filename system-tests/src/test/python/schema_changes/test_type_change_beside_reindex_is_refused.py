"""ALTER COLUMN TYPE beside REINDEX CONCURRENTLY of its table gets 0A000 or XX000.

Trigger: one session repeats REINDEX TABLE CONCURRENTLY, and another changes the type of a column that no index uses.
Expected: each statement succeeds or gets a retryable error. The test cannot force the race, so it repeats both commands.
Former cause: REINDEX CONCURRENTLY builds, replaces and renumbers an index outside the log, between the snapshot of the ALTER, its
  execution and its trial.
"""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import time

import pytest

from support.sql import find_error

DURATION_SECONDS = 20
TYPE_CHANGES = ["ALTER TABLE seats ALTER price TYPE bigint", "ALTER TABLE seats ALTER price TYPE int"]
INDEX_CHANGES = ["CREATE INDEX CONCURRENTLY IF NOT EXISTS seats_price ON seats (price)", "DROP INDEX IF EXISTS seats_price"]
pytestmark = pytest.mark.cluster(dispatchers=1)


def count_errors(cluster, ddl_statements, other_statement, duration_seconds=DURATION_SECONDS):
    cluster.execute("""CREATE TABLE seats (id int PRIMARY KEY, price int, fan int);
        INSERT INTO seats SELECT n, n, n FROM generate_series(1, 200) n""")
    deadline = time.monotonic() + duration_seconds

    def run_session(statements, max_pause_seconds):
        errors, generator = collections.Counter(), random.Random(1)
        with contextlib.closing(cluster.connect()) as connection:
            for sql in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(statements)):
                error = find_error(connection, sql)
                if error and not error.startswith(("40001", "40P01")):
                    errors[sql, error] += 1
                time.sleep(generator.random() * max_pause_seconds)
        return errors

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        return dict(sum(executor.map(run_session, [ddl_statements, [other_statement]], [0.5, 0.1]), collections.Counter()))


@pytest.mark.parametrize("statements", [TYPE_CHANGES, INDEX_CHANGES], ids=["type", "index"])
def test_ddl_beside_concurrent_reindex(shared_cluster, statements):
    errors = count_errors(shared_cluster, statements, "REINDEX TABLE CONCURRENTLY seats")
    assert not errors, f"valid DDL got errors that are not retryable: {errors}"


def test_control_beside_query(shared_cluster):
    assert count_errors(shared_cluster, TYPE_CHANGES + INDEX_CHANGES, "SELECT count(*) FROM seats", 3) == {}
