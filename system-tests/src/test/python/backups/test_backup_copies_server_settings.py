"""A backup contains the ALTER SYSTEM settings of an attached server, and cannot be restored on another machine.

Trigger: the operator of an attached server sets logging_collector and log_directory with ALTER SYSTEM. A base backup
  follows. The restore runs where that directory does not exist, for which the test deletes it.
Expected: `restore` reproduces the data.
Former cause: DataFiles.OMITTED_NAME keeps postgresql.auto.conf in every image, and PostgresServer.start reads it
  unchecked.
"""

import shutil
import subprocess

import pytest

from support.attached_server import attach_server
from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.cluster import Cluster
from support.waiting import wait_until


def test_backup_copies_server_settings():
    with Cluster(replicas=1, dispatchers=1, settings=BACKUP_SETTINGS) as source:
        socket_directory = f"{source.work_directory}/attached"
        backup_directory = f"{source.work_directory}/backup"
        settings = {"logging_collector": "on", "log_directory": f"{socket_directory}/logs"}
        with attach_server(source, {}):
            for name, value in settings.items():
                subprocess.run(["psql", "-X", "-h", socket_directory, "-p", "5432", "-U", "lazyrep_agent", "postgres",
                                "-c", f"ALTER SYSTEM SET {name} = '{value}'"], check=True, capture_output=True)
            grow_log(source)
            http_port = source.get_node("certifier-1")["http_port"]
            if not wait_until(lambda: has_base_backup(http_port), 120):
                raise RuntimeError("the certifier has no base backup after 120 s")
            source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        shutil.rmtree(socket_directory)
        with Cluster(replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory,
                                        f"--work-directory={target.work_directory}", check=False)
            if result.returncode != 0:
                pytest.fail(f"restore exited with {result.returncode}: {result.stderr[-300:]}")
            [(row_count,)] = target.execute("SELECT count(*) FROM events")
            assert row_count == 40, f"the restored cluster has {row_count} of 40 rows"
