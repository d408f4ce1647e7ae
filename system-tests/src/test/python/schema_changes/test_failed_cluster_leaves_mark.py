"""A CLUSTER ... USING that fails outside a transaction block still marks its index as the clustered one.

Cause: the mark is logged first, so that replicas never differ in it.
"""

import pytest

from support.known_issues import known_issue
from support.sql import try_execute

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)

SCHEMA = """CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1);
    CREATE FUNCTION check_id(id int) RETURNS int LANGUAGE sql IMMUTABLE RETURN id; CREATE INDEX ON seats (check_id(id));
    CREATE OR REPLACE FUNCTION check_id(id int) RETURNS int LANGUAGE sql IMMUTABLE RETURN id / (id - 1)"""


def is_marked_after_failure(cluster, sql):
    cluster.execute(SCHEMA)
    assert try_execute(cluster.connect(), sql)[1] == "22012"
    return cluster.execute("SELECT indisclustered FROM pg_index WHERE indexrelid = 'seats_pkey'::regclass")[0][0]


@known_issue("the index is marked")
def test_failed_command_leaves_no_mark(shared_cluster):
    assert not is_marked_after_failure(shared_cluster, "CLUSTER seats USING seats_pkey"), "the index is marked"


def test_control_with_reindex(shared_cluster):
    assert not is_marked_after_failure(shared_cluster, "REINDEX TABLE seats")
