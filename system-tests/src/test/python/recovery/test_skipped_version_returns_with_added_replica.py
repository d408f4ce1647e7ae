"""A replica that was removed before `skip-version` does not serve the skipped version on its return.

Trigger: only replica-1 can apply an INSERT. The operator removes it, skips the version, and adds it to the
  configuration file again. `remove-node` and `add-node` then replace it.
Expected: both replicas return the same buyer of seat 1, and `add-node` does not reuse the removed node's files. It
  keeps a symbolic link to the data directory.
Former cause: a replica checked its data against a decision only if `--without` had named it. `add-node` reused the id
  and the data directory of the removed node.
"""

import pathlib

import pytest

from support.damaged_tables import QUERY, commit_duplicate_key
from support.nodes import get_data_directory
from support.sql import execute_with_retry


@pytest.mark.cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_skipped_version_returns_with_added_replica(cluster):
    version = commit_duplicate_key(cluster)
    config_path = pathlib.Path(cluster.directory, "lazyrep.toml")
    config_text = config_path.read_text()
    cluster.run_command("cluster", "remove-node", "replica-1")
    cluster.run_command("skip-version", str(version), "--timeout=200")
    temporary_path = config_path.with_suffix(".new")
    temporary_path.write_text(config_text)
    temporary_path.replace(config_path)
    cluster.run_command("cluster", "up")
    results = {replica: execute_with_retry(cluster, QUERY, 120, replica=replica)[0] for replica in (1, 2)}
    if any(rows != [("first",)] for rows in results.values()):
        pytest.fail(f"buyers of seat 1 by replica: {results}")

    marker_path = pathlib.Path(get_data_directory(cluster, "replica-1"), "marker")
    marker_path.touch()
    cluster.run_command("cluster", "remove-node", "replica-1")
    data_directory = marker_path.parent
    data_directory.symlink_to(data_directory.rename(data_directory.with_name("other-disk")))
    cluster.run_command("cluster", "add-node", "replica")
    if not data_directory.is_symlink():
        pytest.fail("add-node replaced the symbolic link to the data directory")
    assert not marker_path.exists(), f"add-node reused the data directory: {marker_path.exists()}"
