"""Of three clients that lock a row, count and insert, one commits every time and the others never do.

Promise: docs/hot-rows.md: "The losers of one row take turns, and so does a client's own retry with the same first
statement and values", and its advice to "lock the hot row first". One server at REPEATABLE READ gives them no error.
Trigger: the default level, no fault. Each client repeats the transaction at once, and none updates the locked row.
Cause: PostgreSQL gives a waiter no error if the holder has only locked the row, so no move follows the wait. The waiter
keeps a snapshot that precedes the holder's commit, counts on it, and loses at COMMIT, where a replay differs. Only the
last winner's next snapshot is current when it gets the lock. A loser's permit does not help, because the winner asks for none.
Control: the lock statement is an UPDATE of the row, so that the waiters move at that statement.
"""

import collections
import concurrent.futures
import time

import psycopg2

from harness import Cluster, execute, run_reproducer

CLIENT_COUNT = 3
LOAD_SECONDS = 15
# Work under the lock. Without it the winner changes now and then on a fast machine.
APPLICATION_SECONDS = 0.1


def sell_tickets(connection, lock_statement, deadline):
    outcomes = collections.Counter()
    while time.monotonic() < deadline:
        try:
            for sql in ("BEGIN", lock_statement, "SELECT count(*) FROM tickets WHERE show_id = 1",
                        "INSERT INTO tickets (show_id) VALUES (1)", "COMMIT"):
                execute(connection, sql)
                time.sleep(APPLICATION_SECONDS if "count" in sql else 0)
            outcomes["commits"] += 1
        except psycopg2.Error as error:
            outcomes[error.pgcode] += 1
            execute(connection, "ROLLBACK")
    return outcomes


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);"
                                  "CREATE TABLE tickets (id bigserial PRIMARY KEY, show_id int)")
        lock_statement = ("UPDATE shows SET sold = sold WHERE id = 1" if is_control
                          else "SELECT * FROM shows WHERE id = 1 FOR UPDATE")
        connections = [cluster.connect_with_retry() for _ in range(CLIENT_COUNT)]
        deadline = time.monotonic() + LOAD_SECONDS
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            outcomes = list(executor.map(lambda connection: sell_tickets(connection, lock_statement, deadline), connections))
        is_starved = any(counts["40001"] > 5 * (counts["commits"] + 1) for counts in outcomes)
        return not is_starved, f"outcomes of each client in {LOAD_SECONDS} s: {[dict(counts) for counts in outcomes]}"


run_reproducer(reproduce)
