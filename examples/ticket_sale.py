#!/usr/bin/python3
"""Eight buyers compete for 100 seats, through a retry loop that commits each purchase once.

It needs psycopg 3, and creates its tables in the schema ticket_sale, which it drops first.

    bin/lazyrep cluster up --dir /tmp/cluster --engine postgres
    PGHOST=127.0.0.1,127.0.0.1 PGPORT=6432,6433 PGUSER=lazyrep \\
        PGPASSWORD=$(cat /tmp/cluster/password) examples/ticket_sale.py
"""

import concurrent.futures
import contextlib
import logging
import random
import time

import psycopg

SEAT_COUNT = 100
BUYER_COUNT = 8
RETRY_TIMEOUT_SECONDS = 60
MAX_BACKOFF_SECONDS = 0.5

# A conflict, a deadlock, no fresh replica or quorum, and a dispatcher that shuts down.
NOT_COMMITTED_SQLSTATES = {"40001", "40P01", "57P03", "57P01"}
UNKNOWN_OUTCOME_SQLSTATE = "08007"


def is_connection_error(error):
    return isinstance(error, psycopg.OperationalError) and error.sqlstate is None


def generate_attempts():
    """Yield once per attempt, with randomized exponential backoff, until the retry timeout."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    backoff_seconds = 0.002
    while time.monotonic() < deadline:
        yield
        time.sleep(random.uniform(0, backoff_seconds))
        backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)


class Database:
    """One thread's connection. libpq reconnects to the first dispatcher in PGHOST that answers."""

    def __init__(self):
        self.connection = None

    def get_connection(self):
        if self.connection is None or self.connection.closed:
            self.connection = psycopg.connect(connect_timeout=5)
        return self.connection

    def roll_back(self):
        if self.connection is not None:
            with contextlib.suppress(psycopg.OperationalError):
                self.connection.rollback()

    def run_transaction(self, work):
        """Call work(connection) in a transaction until one commits, and return its result.

        work may run several times, so it must have no effect outside the database.
        """
        for _ in generate_attempts():
            transaction_id = None
            try:
                connection = self.get_connection()
                result = work(connection)
                # A lost connection carries no id, so read it before COMMIT.
                (transaction_id,) = connection.execute("SELECT lazyrep.transaction_id()").fetchone()
                connection.commit()
                return result
            except psycopg.Error as error:
                if error.sqlstate == UNKNOWN_OUTCOME_SQLSTATE or is_connection_error(error):
                    logging.warning("transaction %s: SQLSTATE %s", transaction_id, error.sqlstate)
                    # Without an id, COMMIT was never sent.
                    if transaction_id is not None and self.is_committed(transaction_id):
                        return result
                elif error.sqlstate not in NOT_COMMITTED_SQLSTATES:
                    raise
            finally:
                self.roll_back()
        raise TimeoutError(f"no attempt committed within {RETRY_TIMEOUT_SECONDS} s")

    def is_committed(self, transaction_id):
        """Return the final outcome. After False, that transaction can never commit."""
        for _ in generate_attempts():
            self.roll_back()
            try:
                cursor = self.get_connection().execute(
                    "SELECT lazyrep.transaction_status(%s)", [transaction_id])
                return cursor.fetchone() == ("committed",)
            except psycopg.Error as error:
                if error.sqlstate not in NOT_COMMITTED_SQLSTATES and not is_connection_error(error):
                    raise
        raise TimeoutError(f"the outcome of transaction {transaction_id} is still unknown")


def create_schema(connection):
    connection.execute("DROP SCHEMA IF EXISTS ticket_sale CASCADE")
    connection.execute("CREATE SCHEMA ticket_sale")
    connection.execute("CREATE TABLE ticket_sale.seats (id int PRIMARY KEY, is_sold bool NOT NULL)")
    connection.execute("CREATE TABLE ticket_sale.tickets (seat_id int, buyer_id int)")
    connection.execute(
        "INSERT INTO ticket_sale.seats SELECT id, false FROM generate_series(1, %s::int) id",
        [SEAT_COUNT])


def buy_seat(connection, buyer_id):
    """Return False if the event is sold out. Of two buyers of one seat, one gets 40001."""
    seat = connection.execute(
        "SELECT id FROM ticket_sale.seats WHERE NOT is_sold ORDER BY random() LIMIT 1").fetchone()
    if seat is None:
        return False
    connection.execute("UPDATE ticket_sale.seats SET is_sold = true WHERE id = %s", seat)
    connection.execute("INSERT INTO ticket_sale.tickets VALUES (%s, %s)", [seat[0], buyer_id])
    return True


def buy_until_sold_out(buyer_id):
    database = Database()
    purchase_count = 0
    while database.run_transaction(lambda connection: buy_seat(connection, buyer_id)):
        purchase_count += 1
    return purchase_count


def count_tickets(connection):
    return connection.execute(
        "SELECT count(*), count(DISTINCT seat_id) FROM ticket_sale.tickets").fetchone()


def main():
    database = Database()
    database.run_transaction(create_schema)
    with concurrent.futures.ThreadPoolExecutor(BUYER_COUNT) as executor:
        purchase_count = sum(executor.map(buy_until_sold_out, range(BUYER_COUNT)))
    ticket_count, seat_count = database.run_transaction(count_tickets)
    print(f"{purchase_count} purchases were confirmed, and the database holds "
          f"{ticket_count} tickets for {seat_count} seats")


if __name__ == "__main__":
    main()
