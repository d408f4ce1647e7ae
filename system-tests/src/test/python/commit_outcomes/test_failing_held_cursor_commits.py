"""COMMIT succeeds and the session then ends with 57P02, although no replica has failed.

Trigger: no fault. A transaction inserts into a permanent table, and declares a WITH HOLD cursor whose query (a) fails
  or (b) calls an advisory lock function when COMMIT materializes it.
Expected: COMMIT fails and stores nothing, and the session continues. The error is that of the query, or 0A000 for a
  cursor that is not scrollable or that locks.
Cause: the replica commits the session's local state after the verdict. PostgreSQL runs a held cursor's query only in
  that commit.
"""

import pytest

from support.wire import WireConnection


def run_transaction(cluster, key, *statements):
    """Returns the SQLSTATE of COMMIT, the number of stored rows with `key`, and the SQLSTATE of the next query."""
    connection = WireConnection(cluster.port)
    for sql in "CREATE TEMP TABLE staging (id int)", "BEGIN", f"INSERT INTO orders VALUES ({key})", *statements:
        reply = connection.run_query(sql)
        assert reply.sql_state is None, reply
    sql_state = connection.run_query("COMMIT").sql_state
    [(row_count,)] = cluster.execute("SELECT count(*) FROM orders WHERE id = %s", [key])
    return sql_state, row_count, connection.run_query("SELECT id FROM staging").sql_state


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_failing_held_cursor_commits(cluster):
    expression = "pg_try_advisory_xact_lock(id)"
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    outcomes = [
        run_transaction(cluster, 0, "DECLARE ratios CURSOR WITH HOLD FOR SELECT 1 / id FROM orders"),
        run_transaction(cluster, 0, "DECLARE ratios NO SCROLL CURSOR WITH HOLD FOR SELECT 1 / id FROM orders"),
        run_transaction(cluster, 2, f"DECLARE claimed CURSOR WITH HOLD FOR SELECT {expression} FROM orders")]
    expected_outcomes = [("22012", 0, None), ("0A000", 0, None), ("0A000", 0, None)]
    assert outcomes == expected_outcomes, (
        f"(COMMIT's SQLSTATE, row count, next SQLSTATE): {outcomes}, expected {expected_outcomes}")
