#!/usr/bin/python3
"""At snapshot isolation, the waiter for a row that a join has only locked gets 40001 every time.

Promise: docs/hot-rows.md says that the losers of one row take turns.
Trigger: both clients lock the row through a join, count the tickets and insert one. The control uses READ COMMITTED.
Expected: the waiter commits, as on one server.
Cause: LockConflicts knows no key for such a lock, so the waiter keeps a snapshot from before the holder's commit.
"""

import contextlib

from harness import Cluster, call_with_retry, execute, run_reproducer
from isolation_support import try_execute
from lock_release_support import start_waiting_statement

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


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("""
            CREATE TABLE shows (id int PRIMARY KEY, venue_id int); INSERT INTO shows VALUES (1, 1);
            CREATE TABLE venues (id int PRIMARY KEY); INSERT INTO venues VALUES (1);
            CREATE TABLE tickets (id serial PRIMARY KEY)""")
        level = "READ COMMITTED" if is_control else "REPEATABLE READ"
        sqlstates = [call_with_retry(lambda: sell_concurrently(cluster, level)) for _ in range(ROUND_COUNT)]
    return None in sqlstates, f"SQLSTATEs of the waiter: {sqlstates}"


run_reproducer(reproduce)
