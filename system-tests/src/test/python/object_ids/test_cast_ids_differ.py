"""The object id of a cast differs by replica.

Cause: the log assigns ids only to the kinds of objects in ids/objects.sql. Others take them from each server's own counter.
"""

import pytest

from support.known_issues import known_issue
from support.replicas import read_replicas

pytestmark = pytest.mark.cluster(dispatchers=1)


def read_ids(cluster, query):
    # The temporary table advances the counter of one server only.
    cluster.execute("CREATE TEMPORARY TABLE scratch (note text)", replica=2)
    cluster.retry_transaction("CREATE TYPE state AS ENUM ('free'); CREATE CAST (state AS int) WITH INOUT")
    return read_replicas(cluster, f"{query} AND random() >= 0")


@known_issue("ids by replica")
def test_cast_has_equal_ids(shared_cluster):
    ids = read_ids(shared_cluster, "SELECT oid FROM pg_cast WHERE castsource = 'state'::regtype")
    assert ids[1] == ids[2], f"ids by replica: {ids}"


def test_control_with_type(shared_cluster):
    ids = read_ids(shared_cluster, "SELECT oid FROM pg_type WHERE typname = 'state'")
    assert ids[1] == ids[2]
