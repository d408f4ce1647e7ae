"""At snapshot isolation, the waiter for a row that a join has only locked gets 40001 every time.

Promise: docs/hot-rows.md says that the losers of one row take turns.
Trigger: both clients lock the row through a join, count the tickets and insert one.
Expected: the waiter commits, as on one server.
Cause: LockConflicts knows no key for such a lock, so the waiter keeps a snapshot from before the holder's commit.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.lock_release import start_waiting_statement
from support.sql import call_with_retry, execute, try_execute

ROUND_COUNT = 5
LOCK_SQL = "SELECT shows.id FROM shows JOIN venues ON venues.id = venue_id WHERE shows.id = 1 FOR UPDATE OF shows"
SALE_STATEMENTS = ("SELECT count(*) FROM tickets", "INSERT INTO tickets DEFAULT VALUES", "COMMIT")


def sell_concurrently(cluster, level):
    """Returns the waiter's first SQLSTATE, or None if it commits."""
    with contextlib.closing(cluster.connect_with_retry()) as holder, contextlib.closing(cluster.connect_with_retry()) as waiter:
        for connection in (holder, waiter):
            execute(connection, f"BEGIN ISOLATION LEVEL {level}")
        execute(holder, LOCK_SQL)
        with start_waiting_statement(cluster, holder, waiter, LOCK_SQL) as future:
            for sql in SALE_STATEMENTS:
                execute(holder, sql)
        _, sqlstate = future.result()
        for sql in SALE_STATEMENTS:
            sqlstate = sqlstate or try_execute(waiter, sql)[1]
        return sqlstate


@known_issue("SQLSTATEs of the waiter: .*'40001'", race="the order of the sessions is not forced")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_join_lock_waiter_always_loses(cluster):
    cluster.retry_transaction("""
        CREATE TABLE shows (id int PRIMARY KEY, venue_id int); INSERT INTO shows VALUES (1, 1);
        CREATE TABLE venues (id int PRIMARY KEY); INSERT INTO venues VALUES (1);
        CREATE TABLE tickets (id serial PRIMARY KEY)""")
    level = "REPEATABLE READ"
    sqlstates = [call_with_retry(lambda: sell_concurrently(cluster, level)) for _ in range(ROUND_COUNT)]
    assert None in sqlstates, f"SQLSTATEs of the waiter: {sqlstates}"
