"""Reordered changes violate a key of the subscriber, which stops.

Trigger: the subscriber has a unique key that the cluster's table lacks, and that every statement on the cluster respects. (1)
A partitioned table is published via its root into a plain table with PRIMARY KEY (id), and one UPDATE moves rows between two
partitions in both directions. (2) The subscriber has a unique index on another column, and a transaction exchanges two values
through a temporary one.

Effect: the stream has the changes in another order than they were made, so the subscriber fails with 23505 at each attempt,
and receives no later commit. With one PostgreSQL server as the publisher it applies both transactions.

Cause: (1) StepBuilder groups the changes by partition, and TransactionDecoder.decodeRows puts deletions first only within one
partition, so the root gets INSERT (2, 1) before DELETE (2, 2). (2) The net updates are safe only for the cluster's own unique
indexes (StepBuilder.pairUpdates, TransactionDecoder.findUpdatedKeys).
"""

import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.waiting import wait_until

CASES = {
    "partition_root": (
        """CREATE TABLE orders (id int, state int, PRIMARY KEY (id, state)) PARTITION BY LIST (state);
        CREATE TABLE open_orders PARTITION OF orders FOR VALUES IN (1);
        CREATE TABLE closed_orders PARTITION OF orders FOR VALUES IN (2)""",
        "CREATE TABLE orders (id int PRIMARY KEY, state int)",
        "UPDATE orders SET state = 3 - state"),
    "unique_index": (
        "CREATE TABLE orders (id int PRIMARY KEY, state int)",
        "CREATE TABLE orders (id int PRIMARY KEY, state int UNIQUE)",
        "UPDATE orders SET state = 0 WHERE id = 1; UPDATE orders SET state = 1 WHERE id = 2;"
        " UPDATE orders SET state = 2 WHERE id = 1")}
QUERY = "SELECT * FROM orders ORDER BY id"


def check_subscriber(publisher, uri, subscriber, case):
    publisher_schema, subscriber_schema, change = CASES[case]
    publisher.execute(f"{publisher_schema}; INSERT INTO orders VALUES (1, 1), (2, 2);"
                      " CREATE PUBLICATION changes FOR TABLE orders WITH (publish_via_partition_root)")
    subscriber.execute(subscriber_schema)
    subscriber.execute(f"CREATE SUBSCRIPTION subscriber CONNECTION '{uri}' PUBLICATION changes")
    assert wait_until(lambda: subscriber.execute(QUERY) == [(1, 1), (2, 2)], 60)

    publisher.execute(change)

    wait_until(lambda: subscriber.execute(QUERY) == [(1, 2), (2, 1)], 20)
    with open(f"{subscriber.directory}/server.log") as log:
        errors = [line for line in log if "ERROR" in line]
    assert subscriber.execute(QUERY) == [(1, 2), (2, 1)], "".join(errors)


@known_issue(".*duplicate key value violates unique constraint")
@pytest.mark.parametrize("case", CASES)
def test_subscriber_applies_transaction(case):
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as subscriber:
        cluster.retry_transaction("ALTER ROLE lazyrep REPLICATION")
        uri = f"postgresql://lazyrep:{PASSWORD}@127.0.0.1:{cluster.port}/lazyrep?sslmode=disable"
        check_subscriber(cluster, uri, subscriber, case)


@pytest.mark.parametrize("case", CASES)
def test_control_with_postgres_as_publisher(case):
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as subscriber, \
            Source(cluster, name="publisher") as publisher:
        check_subscriber(publisher, publisher.uri, subscriber, case)
