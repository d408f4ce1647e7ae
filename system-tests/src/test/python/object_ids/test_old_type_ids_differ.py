"""After an upgrade, an enum has the same id on each replica, unless a column stores arrays of it.

Trigger: the test creates the type on each server itself, so that its ids are local like those of formats 1 to 3.
Cause: each stored array holds the id of its element type, and the upgrade rewrites no table (journal/object-ids.md).
"""

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server

pytestmark = pytest.mark.cluster(dispatchers=1)


def check_upgraded_ids(cluster, column_type):
    for replica in 1, 2:
        cluster.wait_for_replica(replica)
        execute_on_server(cluster, f"replica-{replica}", f"""
            SET TRANSACTION READ WRITE; SET session_replication_role = replica;
            SELECT lazyrep_internal.take_oid() FROM generate_series(1, {replica * 1000});
            CREATE TYPE public.mood AS ENUM ('sad'); CREATE TABLE public.fans (mood {column_type}); COMMIT""")
        cluster.run_command("cluster", "stop-node", f"replica-{replica}")
    cluster.run_command("cluster", "up")
    first_id, second_id = (cluster.retry_transaction("SELECT 'mood'::regtype::oid WHERE random() < 2", replica=replica)
                           for replica in (1, 2))
    assert first_id == second_id, f"the ids of mood differ: {first_id} and {second_id}"


def test_old_enum_has_equal_ids(cluster):
    check_upgraded_ids(cluster, "public.mood")


@known_issue("the ids of mood differ")
def test_old_enum_of_stored_arrays_has_equal_ids(cluster):
    check_upgraded_ids(cluster, "public.mood[]")
