#!/usr/bin/python3
"""`lazyrep.throughput` shows no errors while every login fails.

Class: other broken promise. Promise: O10.
Trigger: the only replica is stopped, so each new connection gets 57P03.
Cause: only the errors of established sessions were counted.
Control: an established session gets the errors.
"""

import psycopg2

from harness import Cluster, execute, run_reproducer, wait_until


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE seats (id int); CREATE ROLE fan LOGIN PASSWORD 'fan'")
        monitor, session = cluster.connect(), cluster.connect()
        cluster.run_command("cluster", "stop-node", "replica-1")
        try:
            execute(session if is_control else cluster.connect(user="fan", password="fan"), "TABLE seats")
            raise RuntimeError("the request succeeded without a replica")
        except psycopg2.OperationalError as error:
            print(error)
        is_counted = wait_until(lambda: has_error_rate(monitor), 10)
    return is_counted, f"the failed request was {'' if is_counted else 'not '}counted"


def has_error_rate(connection):
    with connection.cursor() as cursor:
        cursor.execute("SELECT * FROM lazyrep.throughput")
        column_index = [column.name for column in cursor.description].index("errors_per_second")
        return any(row[column_index] for row in cursor)


run_reproducer(reproduce)
