"""`lazyrep.throughput` shows no errors while every login fails.

Trigger: the only replica is stopped, so each new connection gets 57P03.
Former cause: only the errors of established sessions were counted.
"""

import psycopg2
import pytest

from support.sql import execute
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_failed_logins_are_not_counted(cluster):
    cluster.execute("CREATE TABLE seats (id int); CREATE ROLE fan LOGIN PASSWORD 'fan'")
    monitor = cluster.connect()
    cluster.run_command("cluster", "stop-node", "replica-1")
    try:
        execute(cluster.connect(user="fan", password="fan"), "TABLE seats")
        raise RuntimeError("the request succeeded without a replica")
    except psycopg2.OperationalError as error:
        print(error)
    is_counted = wait_until(lambda: has_error_rate(monitor), 10)
    assert is_counted, f"the failed request was {'' if is_counted else 'not '}counted"


def has_error_rate(connection):
    with connection.cursor() as cursor:
        cursor.execute("SELECT * FROM lazyrep.throughput")
        column_index = [column.name for column in cursor.description].index("errors_per_second")
        return any(row[column_index] for row in cursor)
