"""An open writer of a table without a key must not leave stale and duplicate rows in a new subscriber.

Trigger: a transaction has updated and deleted rows of a table without a replica identity. It is still open while the first
publication and the subscription are created, and then commits.
Former cause: the publication did not abort that writer. The stream omitted its deletions, and sent its insertions.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.sql import execute, try_execute
from support.waiting import wait_until

SCHEMA = "CREATE TABLE scans (ticket int, gate text); CREATE TABLE markers (id int PRIMARY KEY)"
QUERY = "SELECT * FROM scans ORDER BY 1, 2"


def check_subscriber(publisher, uri, subscriber, level="REPEATABLE READ", tables="ALL TABLES"):
    publisher.execute(f"{SCHEMA}; INSERT INTO scans VALUES (1, 'north'), (2, 'north')")
    subscriber.execute(SCHEMA)
    with contextlib.closing(publisher.connect()) as writer, concurrent.futures.ThreadPoolExecutor() as executor:
        execute(writer, f"BEGIN ISOLATION LEVEL {level}")
        execute(writer, "UPDATE scans SET gate = 'south' WHERE ticket = 1; DELETE FROM scans WHERE ticket = 2")
        publisher.execute(f"CREATE PUBLICATION changes FOR {tables}")
        creation = executor.submit(subscriber.execute, f"CREATE SUBSCRIPTION subscriber CONNECTION '{uri}' PUBLICATION changes")
        # The timeout ends the wait if the slot waits for the writer.
        wait_until(lambda: subscriber.execute(QUERY), 10)
        assert try_execute(writer, "COMMIT")[1] in (None, "40001")
        creation.result()

    assert wait_until(lambda: subscriber.execute("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")[0][0], 60)
    publisher.execute("INSERT INTO markers VALUES (1)")
    assert wait_until(lambda: subscriber.execute("SELECT FROM markers"), 60)
    assert subscriber.execute(QUERY) == publisher.execute(QUERY), f"the subscriber has {subscriber.execute(QUERY)}"


@pytest.mark.parametrize("level, tables", [("REPEATABLE READ", "ALL TABLES"), ("READ COMMITTED", "TABLE scans, markers")])
def test_subscriber_has_equal_rows(level, tables):
    with Cluster(replicas=2, dispatchers=1) as cluster, Source(cluster) as subscriber:
        cluster.retry_transaction("ALTER ROLE lazyrep REPLICATION")
        uri = f"postgresql://lazyrep:{PASSWORD}@127.0.0.1:{cluster.port}/lazyrep?sslmode=disable"
        check_subscriber(cluster, uri, subscriber, level, tables)


def test_control_with_postgres_as_publisher():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as subscriber, \
            Source(cluster, name="publisher") as publisher:
        check_subscriber(publisher, publisher.uri, subscriber)
