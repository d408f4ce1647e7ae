"""A hidden retry repeats a FETCH from a WITH HOLD cursor, so a batch job silently skips rows.

Trigger: no fault. The transaction that declares the cursor also writes a row, such as the job's log entry. The job then
  calls a function that fetches one refund and books it, until the cursor is exhausted. One call loses an ordinary write
  conflict.
Expected: that call gets 40001, as on PostgreSQL, or every refund is booked.
Former cause: TransactionFinisher.commit reports SessionState.UNREPEATABLE_KEY in the Completion that follows the local
  commit. For a transaction with a writeset, that Completion goes to Certification.onDone, which drops its variables.
  SessionContext.hasUnrepeatableState stays false, so BatchExecution retries.
"""

import time

import pytest

from support.sql import execute
from support.wire import WireConnection

SCHEMA = """
    CREATE TABLE job_log (note text);
    CREATE TABLE refunds (id int PRIMARY KEY, is_booked boolean DEFAULT false);
    CREATE TABLE totals (id int PRIMARY KEY, amount int);
    INSERT INTO refunds (id) VALUES (1), (2), (3);
    INSERT INTO totals VALUES (1, 0);
    CREATE FUNCTION book_next_refund(source refcursor) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE
      refund_id int;
    BEGIN
      FETCH source INTO refund_id;
      IF FOUND THEN
        PERFORM pg_sleep(4) WHERE refund_id = 1;
        UPDATE refunds SET is_booked = true WHERE id = refund_id;
        UPDATE totals SET amount = amount - 1;
      END IF;
      RETURN refund_id;
    END $$"""


@pytest.mark.cluster(dispatchers=1)
def test_retry_skips_held_cursor_rows(shared_cluster):
    seller = shared_cluster.connect()
    execute(seller, SCHEMA)
    job = WireConnection(shared_cluster.port)
    statements = ["INSERT INTO job_log VALUES ('started')",
                  "DECLARE pending CURSOR WITH HOLD FOR SELECT id FROM refunds ORDER BY id"]
    for sql in ["BEGIN", *statements, "COMMIT"]:
        job.run_query(sql)
    job.send_query("SELECT book_next_refund('pending')")
    time.sleep(1.5)
    execute(seller, "UPDATE totals SET amount = amount + 100")
    replies = [job.read_reply()]
    while replies[-1].rows != [(None,)] and len(replies) < 10:
        replies.append(job.run_query("SELECT book_next_refund('pending')"))
    unbooked_ids = [row[0] for row in execute(seller, "SELECT id FROM refunds WHERE NOT is_booked")]
    results = [reply.sql_state or reply.rows[0][0] for reply in replies]
    error_count = sum(reply.sql_state is not None for reply in replies)
    assert len(unbooked_ids) <= error_count, f"results={results} error_count={error_count} unbooked_ids={unbooked_ids}"
