"""SHOW TRANSACTION ISOLATION LEVEL reports repeatable read in a READ COMMITTED session.

Trigger: the statement has run quickly 8 times on the replica, outside a transaction block.
Expected: read committed. A client that saves and restores the reported level otherwise loses READ COMMITTED.
Former cause: a short plain read joins a ReadGroup. ReadGroup.writeMembers runs at REPEATABLE READ, and ignores the
  isolation level and the access mode of its members.
"""

import collections

import pytest

from support.sql import execute

QUERY_COUNT = 1000


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_show_reports_wrong_isolation(shared_cluster):
    level_counts = collections.Counter()
    connection = shared_cluster.connect()
    execute(connection, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED")
    for _ in range(QUERY_COUNT):
        [(level,)] = execute(connection, "SHOW TRANSACTION ISOLATION LEVEL")
        level_counts[level] += 1
    assert set(level_counts) == {"read committed"}, f"SHOW returned {dict(level_counts)}, expected only read committed"
