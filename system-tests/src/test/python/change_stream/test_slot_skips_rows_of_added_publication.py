"""A slot resumes beyond its confirmed position, so a consumer that adds a publication misses that publication's rows.

Trigger: a consumer streams the publication `seat_changes`, and confirms only commits. Rows of `orders`, which only
`order_changes` publishes, commit meanwhile. The consumer connects again with both publications, from its confirmed position.

Effect: the rows of `orders` never arrive, and there is no error. One PostgreSQL server sends them.

Cause: dispatcher/changestream/StreamRelay.getResumeVersion stores the stream's position while the current publications select
nothing, and the constructor starts there, whatever the publications of the new stream are.
"""

import time

import pytest

from support.change_stream import Consumer, create_slot, parse_lsn, read_rows, wait_until_inactive
from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue

SCHEMA = """CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY);
    CREATE PUBLICATION seat_changes FOR TABLE seats; CREATE PUBLICATION order_changes FOR TABLE orders"""
CONFIRMED_LSN = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots"


def read_orders(server, has_first_stream):
    server.execute(SCHEMA)
    create_slot(server)
    [(confirmed_lsn,)] = server.execute(CONFIRMED_LSN)
    if has_first_stream:
        with Consumer(server, options={"publication_names": "seat_changes"}):
            server.execute("INSERT INTO orders VALUES (1)")
            time.sleep(4)
        wait_until_inactive(server)
    else:
        server.execute("INSERT INTO orders VALUES (1)")
    server.execute("INSERT INTO orders VALUES (2)")
    print("confirmed:", confirmed_lsn, server.execute(CONFIRMED_LSN))
    return read_rows(server, start_lsn=parse_lsn(confirmed_lsn), options={"publication_names": "seat_changes,order_changes"})


@pytest.fixture
def cluster():
    with Cluster(replicas=1, dispatchers=1) as started_cluster:
        started_cluster.retry_transaction("ALTER ROLE lazyrep REPLICATION")
        yield started_cluster


@known_issue(r"assert \[\[\('2',\)\]\] == ")
def test_added_publication_has_all_unconfirmed_rows(cluster):
    with Source(cluster) as server:
        assert read_orders(server, has_first_stream=True) == [[("1",)], [("2",)]]
    assert read_orders(cluster, has_first_stream=True) == [[("1",)], [("2",)]]


def test_control_without_first_stream(cluster):
    assert read_orders(cluster, has_first_stream=False) == [[("1",)], [("2",)]]
