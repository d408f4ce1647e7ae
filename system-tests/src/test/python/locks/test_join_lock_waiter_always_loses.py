"""At snapshot isolation, the waiter for a row that its holder has only locked must not get 40001 every time.

Promise: docs/hot-rows.md says that the losers of one row take turns.
Trigger: both clients lock the row through a join, a subquery or a routine, or after another statement. Each counts the
  tickets and inserts one.
Expected: the waiter commits, as on one server, and it has counted the holder's ticket.
Former cause: LockConflicts knew no key for such a lock, so the waiter kept a snapshot from before the holder's commit.
"""

import pytest

from support.lock_release import start_waiting_statement
from support.sql import execute, execute_all

SCHEMA = """
    CREATE TABLE shows (id int PRIMARY KEY, venue_id int); INSERT INTO shows VALUES (1, 1);
    CREATE TABLE venues (id int PRIMARY KEY); INSERT INTO venues VALUES (1);
    CREATE TABLE tickets (id serial PRIMARY KEY);
    CREATE FUNCTION lock_show() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM shows FOR UPDATE; RETURN 1; END'"""
LOCK_SQL = "SELECT id FROM shows WHERE id = 1 FOR UPDATE"
# The last statement takes the lock.
CASES = {
    "join": ["SELECT shows.id FROM shows JOIN venues ON venues.id = venue_id WHERE shows.id = 1 FOR UPDATE OF shows"],
    "subquery": [f"SELECT id FROM ({LOCK_SQL}) locked_shows"],
    "routine": ["SELECT lock_show()"],
    "after_setting": ["SET LOCAL work_mem = '8MB'", LOCK_SQL],
    "after_query": ["SELECT id FROM venues WHERE id = 1", "SAVEPOINT step", LOCK_SQL],
}
ROUND_COUNT = 2


def sell_ticket(connection):
    """Returns the number of tickets before the sale."""
    [(ticket_count,)] = execute(connection, "SELECT count(*) FROM tickets")
    execute_all(connection, "INSERT INTO tickets DEFAULT VALUES", "COMMIT")
    return ticket_count


@pytest.mark.cluster(replicas=1, dispatchers=1)
@pytest.mark.parametrize("statements", CASES.values(), ids=CASES)
def test_join_lock_waiter_always_loses(shared_cluster, statements):
    shared_cluster.retry_transaction(SCHEMA)
    ticket_counts = []
    for _ in range(ROUND_COUNT):
        holder, waiter = shared_cluster.connect(), shared_cluster.connect()
        execute_all(holder, "BEGIN", *statements)
        execute_all(waiter, "BEGIN", *statements[:-1])
        with start_waiting_statement(shared_cluster, holder, waiter, statements[-1]) as lock:
            ticket_counts.append(sell_ticket(holder))
        assert lock.result() == ([(1,)], None)
        ticket_counts.append(sell_ticket(waiter))
    assert ticket_counts == list(range(2 * ROUND_COUNT))
