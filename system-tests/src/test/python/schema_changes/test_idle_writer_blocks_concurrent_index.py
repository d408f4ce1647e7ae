"""CREATE INDEX CONCURRENTLY waits for an idle READ COMMITTED transaction that has written another table.

Trigger: the transaction's last statement is a plain INSERT through the extended protocol.
Probable cause: the agent adds RETURNING to an analyzed statement, so its open portal keeps a snapshot.
"""

import time

import psycopg
import psycopg2.errors
import pytest

from support.waiting import CONDITION_TIMEOUT_SECONDS


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_idle_writer_blocks_concurrent_index(shared_cluster):
    shared_cluster.execute("CREATE TABLE fans (id int); CREATE TABLE notes (id int)")
    writer = psycopg.connect(**shared_cluster.get_connection_options(), autocommit=True, prepare_threshold=None)
    # The earlier transactions let the analysis of the statement finish.
    for _ in range(5):
        writer.execute("COMMIT")
        time.sleep(0.3)
        writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        writer.execute("INSERT INTO notes VALUES (%s)", [1])
    try:
        shared_cluster.execute("CREATE INDEX CONCURRENTLY ON fans (id)",
                               options=f"-cstatement_timeout={CONDITION_TIMEOUT_SECONDS}s")
    except psycopg2.errors.QueryCanceled:
        pytest.fail(f"the build did not end within {CONDITION_TIMEOUT_SECONDS} s")
