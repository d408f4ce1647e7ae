"""Debezium emits null for a NULL in a column that has lost its NOT NULL while the stream was open.

Trigger: ALTER COLUMN ... DROP NOT NULL, and a later row with NULL. Debezium emitted 0, an empty string or the old default.
Cause: only a new Relation message makes Debezium read nullability and defaults again. StreamWriter sent one only if its content
had changed, and it has neither.
"""

import pytest

from support.debezium import Debezium
from support.imports import Source

SCHEMA = """CREATE TABLE orders (id int PRIMARY KEY, seat_id int NOT NULL, fan text NOT NULL, paid_on date NOT NULL,
        state text NOT NULL DEFAULT 'paid');
    INSERT INTO orders VALUES (1, 7, 'Ada', '2030-01-01')"""
MIGRATION = "ALTER TABLE orders ALTER seat_id DROP NOT NULL, ALTER fan DROP NOT NULL, ALTER paid_on DROP NOT NULL," \
    " ALTER state DROP NOT NULL, ALTER state DROP DEFAULT"


def check_null_values(cluster, publisher):
    publisher.execute(SCHEMA)
    debezium = Debezium(cluster, publisher)
    with debezium.run_connector():
        debezium.wait_for_row(1)
        publisher.execute("INSERT INTO orders VALUES (2, 8, 'Bob', '2030-01-02')")
        debezium.wait_for_row(2)
        publisher.execute(MIGRATION)
        publisher.execute("INSERT INTO orders (id) VALUES (3)")
        assert debezium.wait_for_row(3) == {"id": 3, "seat_id": None, "fan": None, "paid_on": None, "state": None}


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_null_stays_null(cluster):
    cluster.retry_transaction("ALTER ROLE lazyrep REPLICATION")
    check_null_values(cluster, cluster)


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_control_with_postgres_as_publisher(cluster):
    with Source(cluster) as publisher:
        check_null_values(cluster, publisher)
