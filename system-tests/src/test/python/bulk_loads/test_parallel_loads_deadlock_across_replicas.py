"""Parallel COPY statements of different rows into one table never return.

Trigger: five replicas, and eight sessions that each load 1.3 MB into a table with a generated column that calls a user
  function. No fault.
Expected: each COPY ends within seconds, with success or a retryable error.
Former cause: the early apply of each large transaction runs run_as_owner (apply.sql), which updates the column's row in
  pg_attribute, and holds that row lock until the commit record. The certifiers know nothing of this lock, so each
  replica grants it to another transaction, and none becomes ready on half of the replicas. BlockerResolver.pollEarly
  never preempts an early apply that blocks another one, and ReadinessPolicy has no timeout. The pg_class and
  pg_namespace updates of run_as_owner, and analyze_if_empty, take such locks too.
"""

import io
import threading

import psycopg2
import pytest

from support.waiting import wait_until

ROUND_COUNT = 8
SESSION_COUNT = 8
ROWS_PER_SESSION = 6000
TIMEOUT_SECONDS = 45


def load_in_parallel(cluster, table):
    """Returns the SQLSTATE, or None, of each COPY that has ended within TIMEOUT_SECONDS."""
    sql_states = []
    barrier = threading.Barrier(SESSION_COUNT)

    def copy_rows(connection, first_id):
        text = "".join(f"{row_id}\t{'N' * 60}\n" for row_id in range(first_id, first_id + ROWS_PER_SESSION))
        barrier.wait()
        try:
            connection.cursor().copy_expert(f"COPY {table} FROM STDIN", io.StringIO(text))
            sql_states.append(None)
        except psycopg2.Error as error:
            sql_states.append(error.pgcode or repr(error))
        connection.close()

    for index in range(SESSION_COUNT):
        connection = cluster.connect_with_retry()
        threading.Thread(target=copy_rows, args=(connection, index * ROWS_PER_SESSION), daemon=True).start()
    wait_until(lambda: len(sql_states) == SESSION_COUNT, TIMEOUT_SECONDS)
    return list(sql_states)


@pytest.mark.cluster(replicas=5, dispatchers=1)
def test_parallel_loads_deadlock_across_replicas(cluster):
    cluster.execute("CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql RETURN lower($1)")
    for round_number in range(1, ROUND_COUNT + 1):
        table = f"fans_{round_number}"
        cluster.retry_transaction(f"""CREATE TABLE {table} (id int PRIMARY KEY, name text,
            search_name text GENERATED ALWAYS AS (normalize_name(name)) STORED)""")
        sql_states = load_in_parallel(cluster, table)
        if len(sql_states) < SESSION_COUNT:
            pytest.fail(f"round {round_number}: {SESSION_COUNT - len(sql_states)} of {SESSION_COUNT} COPY "
                        f"statements have not returned after {TIMEOUT_SECONDS} s")
        if not set(sql_states) <= {None, "40001", "40P01", "57P03"}:
            raise RuntimeError(f"unexpected SQLSTATE in {sql_states}")
