"""DDL in the last phases of CREATE INDEX CONCURRENTLY deadlocks with it, and stops the table's writers for 5 s.

Trigger: ALTER TABLE ADD COLUMN arrives in the phase ENFORCE or DRAIN of a concurrent build on its table. An open
  transaction on another table makes these phases last 2 s. No fault is needed.
Expected: both statements succeed, and the writers wait only briefly.
Former cause: run_ddl_beside_pending_indexes (pending-indexes.sql) fails the trial while the index is 'enforcing'.
  BatchExecution retries for dispatcher.start_timeout_ms and keeps its fence meanwhile. That fence delays the commit of
  the index, which alone ends the state 'enforcing'.
"""

import threading
import time

import psycopg2

from support.sql import execute

DELAYS_SECONDS = [0.6, 1.0, 1.4, 1.8, 2.4]


def test_ddl_during_concurrent_index_blocks_writers(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, price int); INSERT INTO seats VALUES (1, 0);"
                    "CREATE TABLE other (id int)")
    idle, migrator, writer = cluster.connect(), cluster.connect(), cluster.connect()
    execute(idle, "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO other VALUES (1)")
    stop_event, latencies, errors = threading.Event(), [], []

    def update_seats():
        while not stop_event.wait(0.05):
            start_time = time.monotonic()
            try:
                execute(writer, "UPDATE seats SET price = price + 1 WHERE id = 1")
            except psycopg2.Error as error:
                print(f"UPDATE failed with {error.pgcode}")
            latencies.append(time.monotonic() - start_time)

    writer_thread = threading.Thread(target=update_seats)
    writer_thread.start()
    for index, delay_seconds in enumerate(DELAYS_SECONDS):
        builder = threading.Thread(target=cluster.execute, args=("CREATE INDEX CONCURRENTLY ON seats (price)",))
        builder.start()
        builder.join(delay_seconds)
        try:
            execute(migrator, f"ALTER TABLE seats ADD COLUMN extra_{index} int")
        except psycopg2.Error as error:
            errors.append(f"{error.pgcode} {error.diag.message_primary}")
        builder.join()
    stop_event.set()
    writer_thread.join()
    assert not errors, (
        f"{len(errors)} of {len(DELAYS_SECONDS)} ALTER TABLE statements failed {errors[:1]}; "
        f"the longest UPDATE took {max(latencies):.1f} s")
