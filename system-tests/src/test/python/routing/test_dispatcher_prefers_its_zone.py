"""A running dispatcher follows the zones of its configuration file, and survives the loss of its zone's replica."""

import contextlib
import pathlib

import pytest

from support.nodes import kill_nodes, read_config
from support.sql import execute, retry_transaction
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

ZONES = {"dispatcher-1": "b", "replica-1": "a", "replica-2": "b"}
QUERY_COUNT = 20


def uses_only(connection, replica_id):
    for _ in range(QUERY_COUNT):
        retry_transaction(connection, "SELECT random()")
        if execute(connection, "SHOW lazyrep.last_replica") != [(replica_id,)]:
            return False
    return True


@pytest.mark.cluster(engine="embedded", replicas=2, dispatchers=1)
def test_dispatcher_prefers_its_zone(cluster):
    config = read_config(cluster)
    for node_id, zone in ZONES.items():
        config = config.replace(f"[nodes.{node_id}]\n", f'[nodes.{node_id}]\nzone = "{zone}"\n')
    with contextlib.closing(cluster.connect_with_retry()) as connection:
        assert wait_until(lambda: uses_only(connection, "replica-1"), CONDITION_TIMEOUT_SECONDS)
        pathlib.Path(cluster.directory, "lazyrep.toml").write_text(config)
        assert wait_until(lambda: uses_only(connection, "replica-2"), CONDITION_TIMEOUT_SECONDS)
        kill_nodes(cluster, "replica-2")
        assert wait_until(lambda: uses_only(connection, "replica-1"), CONDITION_TIMEOUT_SECONDS)
