"""COMMIT succeeds and the session then ends with 57P02, although no replica has failed.

Trigger: no fault. A transaction inserts into a permanent table, and declares a WITH HOLD cursor whose query (a) fails
  or (b) calls an advisory lock function when COMMIT materializes it.
Expected, as on PostgreSQL: (a) COMMIT gets 22012 and stores nothing; (b) the row commits. The session continues.
Actual: the row commits. The next statement gets FATAL 57P02, and the temporary tables are lost.
Cause: the replica commits the session's local state after the verdict. PostgreSQL runs a held cursor's query only in
  that commit.
"""

import pytest

from support.known_issues import known_issue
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


@known_issue(r".*: \[\(None, 1, '57P02'\), \(None, 1, '57P02'\)\], expected .*")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_failing_held_cursor_commits(cluster):
    expression = "pg_try_advisory_xact_lock(id)"
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    outcomes = [
        run_transaction(cluster, 0, "DECLARE ratios NO SCROLL CURSOR WITH HOLD FOR SELECT 1 / id FROM orders"),
        run_transaction(cluster, 2, f"DECLARE claimed CURSOR WITH HOLD FOR SELECT {expression} FROM orders")]
    expected_outcomes = [("22012", 0, None), (None, 1, None)]
    assert outcomes == expected_outcomes, (
        f"(COMMIT's SQLSTATE, row count, next SQLSTATE): {outcomes}, expected {expected_outcomes}")
