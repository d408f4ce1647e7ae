"""At READ COMMITTED, a routine that waited for a lock must see the commits that precede an error of the holder.

Trigger: as in test_stale_statement_after_rollback.py, but a statement of the holder fails in PostgreSQL or in the
  dispatcher.
Expected: one sale, as on one server.
Former cause: the error released the locks before the replica had applied a new barrier.
"""

import pytest

from support.lock_release import SCHEMA, sell_twice

# The holder's isolation level, and its failing statement.
CASES = [
    ("READ COMMITTED", "SET work_mem = 'invalid'"),
    ("READ COMMITTED", "RELEASE missing"),
    ("REPEATABLE READ", "INSERT INTO shows VALUES (1)"),
]


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_stale_statement_after_holder_error(cluster):
    cluster.execute(SCHEMA)
    buyers = [sell_twice(cluster, level, sql, "TABLE shows FOR UPDATE")
              for level, sql in CASES]
    assert all(names == ["A"] for names in buyers), f"buyers of the only seat: {buyers}"
