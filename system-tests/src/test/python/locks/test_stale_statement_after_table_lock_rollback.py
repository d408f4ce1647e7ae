"""At READ COMMITTED, a routine that waited for a lock must see the commits that precede its holder's ROLLBACK.

Trigger: as in test_stale_statement_after_rollback.py, but the holder runs LOCK TABLE or FOR UPDATE at snapshot
  isolation, outside the home.
Expected: one sale, as on one server.
Former cause: only the rollback of an attempt at home awaited a barrier.
"""

import pytest

from support.lock_release import SCHEMA, sell_twice

LOCK_STATEMENTS = ["LOCK TABLE shows IN EXCLUSIVE MODE", "TABLE shows FOR UPDATE"]


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_stale_statement_after_table_lock_rollback(cluster):
    level = "REPEATABLE READ"
    cluster.execute(SCHEMA)
    buyers = [sell_twice(cluster, level, "ROLLBACK", sql) for sql in LOCK_STATEMENTS]
    assert all(names == ["A"] for names in buyers), f"buyers of the only seat: {buyers}"
