"""A plain subscriber ends equal to the cluster after an on-sale with a killed leader, dispatcher and replica."""

import subprocess

import pytest

from support.change_stream import compute_checksums, copy_schema, publish_all_tables, subscribe, wait_for_subscriber
from support.cluster import LAUNCHER
from support.imports import Source
from support.nodes import get_leader_id, kill_nodes, read_log, start_nodes
from support.waiting import wait_for_result

PROGRESS_VERSIONS = 300


def wait_for_progress(subscriber):
    """Returns once the subscriber has received further versions."""
    query = "SELECT max(received_lsn - '0/0') / 65536 FROM pg_stat_subscription"
    [version] = wait_for_result(lambda: [value for (value,) in subscriber.execute(query) if value], "a stream")
    wait_for_result(lambda: (subscriber.execute(query)[0][0] or 0) > version + PROGRESS_VERSIONS, "further versions")


@pytest.mark.cluster(replicas=3, certifiers=3, dispatchers=2, settings={"postgres.shared_buffers_mb": 64})
def test_subscriber_survives_failures(cluster):
    cluster.run_command("bench", "on-sale", "--load-only", "--scale=5")
    publish_all_tables(cluster, "")
    with Source(cluster, {"wal_retrieve_retry_interval": "500ms"}) as subscriber:
        copy_schema(cluster, subscriber)
        driver = subprocess.Popen(
            [LAUNCHER, "bench", "on-sale", "--dir", cluster.directory, "--skip-load", "--connections=16", "--rate=400",
             "--duration=450", "--open-holds=50"], env=cluster.environment, stdout=subprocess.DEVNULL)
        try:
            wait_for_result(lambda: cluster.get_status().get("traffic", {}).get("updates_per_second"), "the sale")
            subscribe(subscriber, cluster, dispatcher_count=2)
            wait_for_subscriber(subscriber, cluster)
            # The stream starts at the first dispatcher and the last replica.
            for node_id in "replica-3", get_leader_id(cluster), "dispatcher-1":
                wait_for_progress(subscriber)
                kill_nodes(cluster, node_id)
                wait_for_progress(subscriber)
                if node_id == "replica-3":
                    assert "a change stream leaves replica-3" in read_log(cluster, "dispatcher-1")
                start_nodes(cluster, node_id)
            assert driver.poll() is None
        finally:
            driver.kill()
            driver.wait()
        wait_for_result(lambda: cluster.retry_transaction(
            "SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name !~ '^(subscriber)?$'")[0][0], "the end of the sale")
        wait_for_subscriber(subscriber, cluster)

        assert compute_checksums(subscriber) == compute_checksums(cluster)
        with open(f"{subscriber.directory}/server.log") as log:
            assert [line for line in log if "duplicate key" in line or "conflict" in line] == []
