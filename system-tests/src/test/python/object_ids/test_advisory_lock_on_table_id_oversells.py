"""An advisory lock whose key is a table's OID has two holders, and the last ticket is sold twice.

Trigger: no fault. Each buyer runs the common idiom `SELECT pg_advisory_xact_lock('tickets'::regclass::int, show_id)`,
  counts the tickets, and inserts one if the show has room. No client keeps an OID, within or between transactions.
Expected: one ticket for each show, or 0A000 for the lock call.
Former cause: the table has another OID on each replica (extract.sql emits Step.AlignOids only for new types). Each
  replica evaluates the key itself, and LockCallHandler.handleCall requests that number from the certifier, so buyers on
  different replicas hold different locks and their writesets do not conflict.
"""

import concurrent.futures
import time

import psycopg2
import pytest

from support.sql import execute

BUYER_COUNT = 8
SHOW_COUNT = 40


def buy_ticket(connection, key_sql, show_id):
    """Returns whether the only ticket of `show_id` was confirmed to this buyer."""
    try:
        execute(connection, "BEGIN")
        execute(connection, f"SELECT pg_advisory_xact_lock({key_sql}, %s)", [show_id])
        is_free = execute(connection, "SELECT count(*) FROM tickets WHERE show_id = %s", [show_id]) == [(0,)]
        if is_free:
            time.sleep(0.1)
            execute(connection, "INSERT INTO tickets (show_id) VALUES (%s)", [show_id])
        execute(connection, "COMMIT")
        return is_free
    except psycopg2.Error as error:
        if error.pgcode not in ("40001", "40P01", "57P03", "0A000"):
            raise
        execute(connection, "ROLLBACK")
        return False


@pytest.mark.cluster(replicas=3)
def test_advisory_lock_on_table_id_oversells(cluster):
    key_sql = "'tickets'::regclass::int"
    with concurrent.futures.ThreadPoolExecutor(BUYER_COUNT) as executor:
        for table in ("venues", "shows", "fans"):
            cluster.execute(f"CREATE TABLE {table} (id serial PRIMARY KEY, name text)")
        cluster.execute("CREATE TABLE tickets (id serial PRIMARY KEY, show_id int NOT NULL)")
        connections = [cluster.connect(1 + index % 2) for index in range(BUYER_COUNT)]
        confirmed_count = 0
        for show_id in range(SHOW_COUNT):
            confirmed_count += sum(executor.map(lambda buyer: buy_ticket(buyer, key_sql, show_id), connections))
        print("keys by replica:", [cluster.execute(f"SELECT {key_sql}", replica=number) for number in (1, 2, 3)])
        oversold_shows = cluster.execute("SELECT show_id FROM tickets GROUP BY 1 HAVING count(*) > 1")
        assert not oversold_shows, (
            f"{len(oversold_shows)} of {SHOW_COUNT} shows with one seat were oversold, "
            f"with {confirmed_count} confirmed tickets")
