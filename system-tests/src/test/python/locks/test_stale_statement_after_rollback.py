"""At READ COMMITTED, a routine that waited for a row must see the commits that precede its holder's ROLLBACK.

Promise: each statement at READ COMMITTED is fresh. Code that locks, counts and inserts cannot oversell.
Trigger: a client locks a row on one connection, sells the last seat on another replica, and rolls the first connection
  back. A function waits for that row, counts and inserts. Its replica's applier is paused for 1 s.
Expected: one sale, as on one server.
"""

import pytest

from support.lock_release import SCHEMA, sell_twice

RELEASE_STATEMENTS = ["ROLLBACK", "ROLLBACK TO start", None]


@pytest.mark.cluster(dispatchers=1)
def test_stale_statement_after_rollback(cluster):
    cluster.execute(SCHEMA)
    buyers = {sql: sell_twice(cluster, "READ COMMITTED", sql)
              for sql in RELEASE_STATEMENTS}
    assert all(names == ["A"] for names in buyers.values()), f"buyers of the only seat: {buyers}"
