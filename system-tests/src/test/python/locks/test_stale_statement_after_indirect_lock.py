"""At READ COMMITTED, a routine that waited for a row must see the commits that precede the holder's ROLLBACK.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: the holder runs at snapshot isolation away from home, and its locking clause is in a function, a view or a DO
  block, or it has only written the row.
Expected: one sale, as on one server.
Former cause: only the dispatcher requested a barrier for a rollback, and only after a locking clause in the statement.
"""

import pytest

from support.lock_release import NO_EARLY_APPLY_SETTINGS, SCHEMA, sell_twice

LOCK_SCHEMA = """
    CREATE VIEW locked_shows AS TABLE shows FOR UPDATE;
    CREATE FUNCTION lock_show() RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM FROM shows FOR UPDATE; END$$"""
INDIRECT_LOCKS = ["SELECT lock_show()", "TABLE locked_shows", "DO $$BEGIN PERFORM FROM shows FOR UPDATE; END$$",
                  "UPDATE shows SET id = 1"]


@pytest.mark.cluster(dispatchers=1, settings=NO_EARLY_APPLY_SETTINGS)
def test_stale_statement_after_indirect_lock(cluster):
    cluster.retry_transaction(f"{SCHEMA}; {LOCK_SCHEMA}")
    cluster.wait_for_replica(1)
    cluster.wait_for_replica(2)
    buyers = {sql: sell_twice(cluster, "REPEATABLE READ", "ROLLBACK", sql)
              for sql in (INDIRECT_LOCKS)}
    assert all(names == ["A"] for names in buyers.values()), f"buyers of the only seat: {buyers}"
