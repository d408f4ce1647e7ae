"""A transaction with a table lock, a large indexed value and a temporary table never commits.

Trigger: LOCK TABLE, an indexed value above 2,000 bytes, and CREATE TEMP TABLE.
Expected: it commits, because there is no other client.
Cause: the trial of the value runs on another connection, and waits for the transaction's own lock. The transaction
  cannot roll back first, because it would lose its temporary table.
"""

import pytest

from support.known_issues import known_issue
from support.sql import execute, execute_all, try_execute

ATTEMPT_COUNT = 3


@known_issue(r"SQLSTATEs of the commits: \['40001', '40001', '40001'\]")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_table_lock_blocks_trial_of_large_key(cluster):
    cluster.retry_transaction("CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE INDEX ON notes (body)")
    connection = cluster.connect()
    sqlstates = []
    while None not in sqlstates and len(sqlstates) < ATTEMPT_COUNT:
        execute(connection, "BEGIN")
        execute(connection, "CREATE TEMP TABLE staged (id int)")
        execute(connection, "LOCK TABLE notes")
        execute(connection, "INSERT INTO notes VALUES (1, repeat('a', 2500))")
        sqlstates.append(try_execute(connection, "COMMIT")[1])
    assert None in sqlstates, f"SQLSTATEs of the commits: {sqlstates}"


@known_issue("SQLSTATE of the first commit: 40001")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_table_lock_blocks_first_key_of_expression_index(cluster):
    """The other connection also computes such keys. It needs no lock once the failed attempt has filled its caches."""
    cluster.retry_transaction("CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE UNIQUE INDEX ON notes (lower(body))")
    connection = cluster.connect()
    execute_all(connection, "BEGIN", "CREATE TEMP TABLE staged (id int)", "LOCK TABLE notes", "INSERT INTO notes VALUES (1, 'a')")
    sqlstate = try_execute(connection, "COMMIT")[1]
    assert sqlstate is None, f"SQLSTATE of the first commit: {sqlstate}"
