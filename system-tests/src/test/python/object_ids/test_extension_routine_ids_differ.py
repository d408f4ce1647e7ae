"""A routine of an extension has a different id on each replica, so a lock on that id has two holders.

Cause: only the relations and types of an extension are renumbered.
"""

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server


@known_issue(r"ids of akeys by replica: \[\d+, \d+\]")
@pytest.mark.cluster(dispatchers=1)
def test_extension_routine_ids_differ(cluster):
    cluster.wait_for_replica(1)
    # The servers' own counters then differ by more than the extension's objects.
    execute_on_server(cluster, "replica-1", "SELECT count(lazyrep_internal.take_oid()) FROM generate_series(1, 10000)")
    cluster.retry_transaction("CREATE EXTENSION hstore")
    routine_ids = [cluster.retry_transaction("SELECT 'akeys'::regproc::oid, random()", replica=replica)[0][0]
                   for replica in (1, 2)]
    assert routine_ids[0] == routine_ids[1], f"ids of akeys by replica: {routine_ids}"
