"""Replicas differ in a clustered index that an older release has chosen, and `verify` calls them identical.

Trigger: a CLUSTER that is not in the log, as in formats 1 to 3.
Former cause: the checksums omit pg_index.indisclustered.
Expected: `verify` reports the table.
"""

import pytest

from support.replicas import execute_on_server


@pytest.mark.cluster(dispatchers=1)
def test_verify_ignores_old_clustered_index(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
    cluster.retry_transaction("SELECT count(*), now() FROM seats", replica=1)
    execute_on_server(cluster, "replica-1", "CLUSTER public.seats USING seats_pkey", autocommit=True)
    exit_code = cluster.run_command("verify", "--no-rebuild", check=False).returncode
    assert exit_code == (1), f"verify exited with {exit_code}"
