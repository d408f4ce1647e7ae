"""Usage: interrupted_commit.py SIGNAL PID...

Runs one transaction through the example's retry loop, and sends SIGNAL to the nodes just before
its first COMMIT. Stopped nodes resume once that COMMIT has failed. Prints the number of the
attempt that the loop reports as committed.
"""

import itertools
import logging
import os
import signal
import sys

import psycopg
import ticket_sale

process_ids = [int(argument) for argument in sys.argv[2:]]
attempt_numbers = itertools.count(1)
original_commit = psycopg.Connection.commit


def signal_nodes(signal_number):
    for process_id in process_ids:
        os.kill(process_id, signal_number)


def interrupt_commit(connection):
    psycopg.Connection.commit = original_commit
    signal_nodes(signal.Signals[sys.argv[1]])
    try:
        original_commit(connection)
    finally:
        if sys.argv[1] == "SIGSTOP":
            signal_nodes(signal.SIGCONT)


def insert_payment(connection):
    attempt_number = next(attempt_numbers)
    connection.execute("INSERT INTO payments VALUES (%s)", [attempt_number])
    return attempt_number


logging.basicConfig()
psycopg.Connection.commit = interrupt_commit
print(ticket_sale.Database().run_transaction(insert_payment))
