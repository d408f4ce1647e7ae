"""An advisory lock whose key is the id of a concurrently built index has two holders.

Trigger: sessions on two replicas lock that id.
Expected: the second session does not get the lock.
Former cause: each replica builds the index under an id of its own, and a new id needs an exclusive lock of the table.
"""

import pytest

from support.sql import execute


@pytest.mark.cluster(dispatchers=1)
def test_advisory_lock_on_concurrent_index_id(cluster):
    cluster.execute("CREATE TABLE tickets (id int PRIMARY KEY, seat int)", replica=1)
    cluster.execute("CREATE INDEX CONCURRENTLY by_seat ON tickets (seat)", replica=1)
    sessions = [cluster.connect(replica=1), cluster.connect(replica=2)]
    results = [execute(session, "SELECT pg_try_advisory_lock('by_seat'::regclass::bigint)")[0][0]
               for session in sessions]
    assert results == [True, False], f"holders of the lock: {results.count(True)}"
