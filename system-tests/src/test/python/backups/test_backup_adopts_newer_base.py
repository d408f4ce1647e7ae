"""`backup` adds each newer base backup to its directory, so that a restore replays little.

Former cause: a directory kept only its first image, and a restore replayed all versions since.
"""

import os
import re

import pytest

from support.backups import trigger_backup
from support.cluster import Cluster
from support.nodes import get_metric

SETTINGS = {"backup.interval_kb": 256, "backup.interval_percent": 0}


def restore_seats(engine, directory, *options):
    """Returns the version after which the replay has started, and the restored ids."""
    with Cluster(engine=engine, replicas=1, dispatchers=1) as restored:
        output = restored.run_command("restore", f"--from={directory}", *options).stdout
        ids = [row[0] for row in restored.execute("SELECT id FROM seats ORDER BY id")]
        return int(re.search(r"Replaying the log after version (\d+)", output)[1]), ids


@pytest.mark.parametrize("engine", ["postgres", "embedded"])
def test_backup_adopts_newer_base(engine, tmp_path):
    with Cluster(engine=engine, replicas=1, dispatchers=1, settings=SETTINGS) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.execute("INSERT INTO seats VALUES (1)")
        early_version = cluster.get_committed_version()
        cluster.run_command("backup", f"--to={tmp_path}")
        for seat_id in (2, 3):
            assert trigger_backup(cluster)
            base_version = int(get_metric(cluster, "certifier-1", "certifier_retained_version"))
            cluster.execute(f"INSERT INTO seats VALUES ({seat_id})")
            cluster.run_command("backup", f"--to={tmp_path}")
            assert [name for name in os.listdir(tmp_path) if "image" in name] == [f"image-{base_version}"]
        assert "Copying the base image" not in cluster.run_command("backup", f"--to={tmp_path}").stdout

        # A corrupt block leaves the copy incomplete from there on, as an interruption does.
        checksums = tmp_path / f"image-{base_version}" / "checksums"
        content = checksums.read_bytes()
        checksums.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        with Cluster(engine=engine, replicas=1, dispatchers=1) as restored:
            assert "corrupt" in restored.run_command("restore", f"--from={tmp_path}", check=False).stderr
        assert "resumed at" in cluster.run_command("backup", f"--to={tmp_path}").stdout

    assert restore_seats(engine, tmp_path) == (base_version, [1, 2, 3])
    assert restore_seats(engine, tmp_path, f"--version={early_version}") == (0, [1])
