"""Two concurrent insertions of long keys into a GiST index stop no replica.

Trigger: a GiST index on `ltree` has keys of 3 KB. Two transactions on different replicas insert one each. Each row fits on
its origin. Together they split the root, whose two new entries do not fit into one page.

Former cause: PostgreSQL reports "failed to add item to index page" with XX000, which the applier took for an error of the server.
"""

import contextlib
import hashlib

import pytest

from support.processes import commit_concurrently
from support.replicas import check_replicas
from support.sql import execute

INSERT = "INSERT INTO categories VALUES (%s, %s)"


def build_path(row_id, label_count):
    return ".".join(hashlib.sha1(f"{row_id} {index}".encode()).hexdigest() for index in range(label_count))


def insert_concurrently(cluster, label_count):
    cluster.retry_transaction("CREATE EXTENSION ltree")
    cluster.retry_transaction("CREATE TABLE categories (id int PRIMARY KEY, path ltree)")
    cluster.retry_transaction("CREATE INDEX ON categories USING gist (path)")
    cluster.retry_transaction(INSERT, (0, build_path(0, label_count)))
    for replica in (1, 2):
        cluster.retry_transaction("VACUUM FULL categories", replica=replica)
    with contextlib.closing(cluster.connect(replica=1)) as first, contextlib.closing(cluster.connect(replica=2)) as second:
        for row_id, connection in enumerate((first, second), 1):
            execute(connection, "BEGIN")
            execute(connection, INSERT, (row_id, build_path(row_id, label_count)))
        commit_concurrently(cluster, [first, second])
    check_replicas(cluster, "SELECT id FROM categories WHERE random() >= 0 ORDER BY id", [(0,), (1,), (2,)])


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_replicas_store_committed_rows(cluster):
    insert_concurrently(cluster, label_count=62)


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_control_with_short_keys(cluster):
    insert_concurrently(cluster, label_count=5)
