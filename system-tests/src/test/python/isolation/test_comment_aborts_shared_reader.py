"""COMMENT, GRANT and CREATE INDEX abort the read-only transactions of their table on a busy replica.

Trigger: an interactive transaction on a shared backend has read a table. DDL on that table commits whose locks admit readers.
Expected: the next statement succeeds, as with a backend of its own.
Former cause: SnapshotImport aborted if the analysis of an earlier statement was outdated, whatever lock the change had held.
"""

import contextlib

import pytest

from support.sql import execute, execute_all, try_execute

QUERY = "SELECT fan FROM seats WHERE id = 1"
STATEMENTS = ["COMMENT ON TABLE seats IS 'all seats'", "GRANT SELECT ON seats TO PUBLIC", "CREATE INDEX ON seats (fan)",
              "CREATE ROLE auditor"]


def read_across_ddl(cluster):
    """Returns the SQLSTATE of the second query, or None, by DDL statement. replica-1 becomes the home."""
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, fan int); INSERT INTO seats VALUES (1, 1)", replica=1)
    cluster.wait_for_replica(2)
    # The first schema changes are slow, and a shared snapshot lasts for 500 ms.
    for index in range(3):
        cluster.retry_transaction(f"CREATE TABLE warm_up_{index} (id int PRIMARY KEY)")
    sqlstates = {}
    with (contextlib.closing(cluster.connect()) as migrator, contextlib.closing(cluster.connect(replica=2)) as reader,
          contextlib.closing(cluster.connect(replica=2)) as observer):
        for sql in STATEMENTS:
            for _ in range(30):
                execute_all(reader, "BEGIN", QUERY, QUERY, "COMMIT")
            execute_all(reader, "BEGIN", QUERY)
            execute(migrator, sql)
            execute(observer, "SELECT random() FROM seats")
            sqlstates[sql] = try_execute(reader, QUERY)[1]
            execute(reader, "ROLLBACK")
    return sqlstates


@pytest.mark.cluster(dispatchers=1, settings={"postgres.sharing_threshold": 0})
def test_shared_reader_survives_weak_locks(cluster):
    """`sharing_threshold` 0 only replaces the load that enables sharing."""
    sqlstates = read_across_ddl(cluster)
    assert not any(sqlstates.values()), f"DDL that admits readers has aborted one: {sqlstates}"


@pytest.mark.cluster(dispatchers=1)
def test_control_without_sharing(cluster):
    assert read_across_ddl(cluster) == dict.fromkeys(STATEMENTS)
