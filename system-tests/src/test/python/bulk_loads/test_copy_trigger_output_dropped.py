"""COPY FROM STDIN hangs if a BEFORE trigger raises notices or takes an advisory lock.

Trigger: no fault and no concurrency. A COPY whose data arrives in several packets, into a table whose BEFORE INSERT
  trigger (a) runs RAISE NOTICE for each row, or (b) calls pg_advisory_xact_lock.
Expected: the COPY completes, and the client gets every notice.
Former cause: the backend still processes CopyData after its run has completed (PostgresTransaction.sendRequests), and
  the dispatcher has no listener between two runs. (a) Attempt.deliverOutput drops the chunk without acknowledging it,
  so AgentAttempt.updateFlowControl stops reading from the backend for good. (b) Attempt.deliverLockCall drops the lock
  call, or AgentAttempt.onComplete clears its callback.
"""

import threading
import time

import psycopg
import pytest

COPY_TIMEOUT_SECONDS = 30
CHUNK_COUNT = 20
# The trigger's statement, the rows in each chunk, and the expected notices for each row.
CASES = [("RAISE NOTICE 'row %', NEW.id", 1000, 1), ("PERFORM pg_advisory_xact_lock(1)", 10, 0)]


def run_case(cluster, table, statement, chunk_row_count, timing):
    """Returns the outcome of the COPY, the count of notices and the count of stored rows."""
    cluster.execute(f"""
        CREATE TABLE {table} (id int PRIMARY KEY, name text);
        CREATE FUNCTION check_{table}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {statement}; RETURN NEW; END$$;
        CREATE TRIGGER check_row {timing} INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION check_{table}()""")
    connection = psycopg.connect(**cluster.get_connection_options(), autocommit=True)
    notices, outcomes = [], []
    connection.add_notice_handler(lambda notice: notices.append(notice.sqlstate))
    # libpq sends its buffer at 8 KB.
    name = "x" * (20_000 // chunk_row_count)

    def copy_rows():
        try:
            with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                for first_id in range(0, CHUNK_COUNT * chunk_row_count, chunk_row_count):
                    copy.write("".join(f"{first_id + offset}\t{name}\n" for offset in range(chunk_row_count)))
                    time.sleep(0.1)
            outcomes.append("completed")
        except psycopg.Error as error:
            outcomes.append(f"error {error.sqlstate}")

    thread = threading.Thread(target=copy_rows, daemon=True)
    thread.start()
    thread.join(COPY_TIMEOUT_SECONDS)
    return (outcomes or ["no reply"])[0], len(notices), cluster.execute(f"SELECT count(*) FROM {table}")[0][0]


@pytest.mark.cluster(dispatchers=1)
def test_copy_trigger_output_dropped(shared_cluster):
    failures = []
    for index, (statement, chunk_row_count, notices_per_row) in enumerate(CASES):
        row_count = CHUNK_COUNT * chunk_row_count
        expected = ("completed", notices_per_row * row_count, row_count)
        actual = run_case(shared_cluster, f"fans_{index}", statement, chunk_row_count,
                          "BEFORE")
        if actual != expected:
            failures.append(f"{statement}: (outcome, notice_count, row_count) is {actual}, expected {expected}")
    assert not failures, "; ".join(failures) or "both COPY statements completed with all notices"
