"""At READ COMMITTED, a SELECT that waits for a migration's lock sees sold seats as free.

Trigger: one transaction replaces a column (ADD, UPDATE, DROP, RENAME) while sessions at READ COMMITTED count the seats
  without a holder. Every seat has one in every committed state.
Expected: the count is 0, or the SELECT gets a retryable error. One server at READ COMMITTED takes the statement's
  snapshot after the lock wait, and always returns 0.
"""

import collections
import threading
import time

import psycopg2
import pytest

from support.sql import execute, execute_until_error

SEAT_COUNT = 30000
MIGRATION_COUNT = 5


@pytest.mark.cluster(dispatchers=1)
def test_read_committed_reads_across_migration(cluster):
    column = "holder"
    cluster.execute(f"""
        CREATE TABLE seats (id int PRIMARY KEY, holder text, note text);
        INSERT INTO seats SELECT id, 'fan', 'aisle' FROM generate_series(1, {SEAT_COUNT}) id""")
    results = []
    is_finished = threading.Event()

    def count_free_seats():
        connection = cluster.connect()
        execute(connection, "SET default_transaction_isolation = 'read committed'")
        while not is_finished.wait(0.02):
            try:
                results.append(execute(
                    connection, "SELECT count(*) FROM seats WHERE holder IS NULL AND id > %s", [len(results)])[0][0])
            except psycopg2.OperationalError as error:
                results.append(str(error.pgcode))

    readers = [threading.Thread(target=count_free_seats, daemon=True) for _ in range(3)]
    for reader in readers:
        reader.start()
    commit_count = 0
    for _ in range(MIGRATION_COUNT):
        time.sleep(0.5)
        commit_count += not execute_until_error(
            cluster.connect(), "BEGIN", "ALTER TABLE seats ADD replacement text",
            f"UPDATE seats SET replacement = upper({column})", f"ALTER TABLE seats DROP {column}",
            f"ALTER TABLE seats RENAME replacement TO {column}", "COMMIT")
    is_finished.set()
    for reader in readers:
        reader.join(30)
    if commit_count == 0 or 0 not in results:
        raise RuntimeError(f"commit_count is {commit_count}, results are {set(results)}")
    assert all(result == 0 or isinstance(result, str) for result in results), (
        f"{commit_count} migrations; free seats, expected 0, with frequency: {dict(collections.Counter(results))}")
