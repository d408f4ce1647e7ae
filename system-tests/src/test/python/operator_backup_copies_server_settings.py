#!/usr/bin/python3
"""A backup contains the ALTER SYSTEM settings of an attached server, and cannot be restored on another machine.

Class: other broken promise (unrestorable backup). Promise: O20. docs/operations.md: "Memory, planner, checkpoint
  and logging settings are yours".
Trigger: the operator of an attached server sets logging_collector and log_directory with ALTER SYSTEM. A base
  backup follows. The restore runs where that directory does not exist, for which the script deletes it.
  The control puts the same settings in the configuration file.
Expected: `restore` reproduces the data.
Actual: `backup` exits with 0, and `restore` with 1, because its server does not start. The file cannot be
  corrected in the backup, whose blocks have checksums.
Cause: DataFiles.OMITTED_NAME keeps postgresql.auto.conf in every image, and PostgresServer.start reads it unchecked.
"""

import contextlib
import os
import shutil
import subprocess

from harness import Cluster, run_reproducer, wait_until
from operator_support import BACKUP_SETTINGS, execute_on_server, grow_log, has_base_backup


@contextlib.contextmanager
def attach_server(cluster, settings):
    """Runs the server of replica-1 as in docs/operations.md. Yields the replica's refusal, or "" if it serves."""
    [(bin_directory,)] = execute_on_server(cluster, "replica-1", "SELECT setting FROM pg_config WHERE name = 'BINDIR'")
    node_directory = f"{cluster.directory}/data/replica-1"
    socket_directory = f"{cluster.work_directory}/attached"
    os.mkdir(socket_directory, 0o700)
    user_id = os.stat(f"{node_directory}/engine/data").st_uid
    os.chown(socket_directory, user_id, -1)
    cluster.run_command("cluster", "stop-node", "replica-1")
    # The command times out, because the replica waits for its server.
    cluster.run_command("cluster", "up", "--set=postgres.attached_replicas=replica-1", "--timeout=1", check=False)
    if not wait_until(lambda: "start PostgreSQL" in cluster.get_node("replica-1")["detail"], 90):
        raise RuntimeError("replica-1 did not ask for its server within 90 s")
    with open(f"{node_directory}/postgresql.conf.sample") as sample, open(f"{socket_directory}/conf", "w") as file:
        file.write(f"{sample.read()}unix_socket_directories = '{socket_directory}'\n")
        file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def run_pg_ctl(*arguments):
        subprocess.run([f"{bin_directory}/pg_ctl", "-D", f"{node_directory}/engine/data", "-w",
                        *arguments], check=True, capture_output=True, cwd="/", user=user_id, timeout=120)

    def find_refusal():
        node = cluster.get_node("replica-1")
        return "" if node["state"] == "up" else node["detail"] if "correct the settings" in node["detail"] else None

    run_pg_ctl("-l", f"{socket_directory}/log", "-o", f"-c config_file={socket_directory}/conf", "start")
    try:
        if not wait_until(lambda: find_refusal() is not None, 90):
            raise RuntimeError("replica-1 neither served nor refused its server within 90 s")
        yield find_refusal()
    finally:
        run_pg_ctl("-m", "immediate", "stop")


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings=BACKUP_SETTINGS) as source:
        socket_directory = f"{source.work_directory}/attached"
        backup_directory = f"{source.work_directory}/backup"
        settings = {"logging_collector": "on", "log_directory": f"{socket_directory}/logs"}
        with attach_server(source, settings if is_control else {}):
            for name, value in {} if is_control else settings.items():
                subprocess.run(["psql", "-X", "-h", socket_directory, "-p", "5432", "-U", "lazyrep_agent", "postgres",
                                "-c", f"ALTER SYSTEM SET {name} = '{value}'"], check=True, capture_output=True)
            grow_log(source)
            http_port = source.get_node("certifier-1")["http_port"]
            if not wait_until(lambda: has_base_backup(http_port), 120):
                raise RuntimeError("the certifier has no base backup after 120 s")
            source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        shutil.rmtree(socket_directory)
        with Cluster(launcher, port + 200, replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory,
                                        f"--work-directory={target.work_directory}", check=False)
            if result.returncode != 0:
                return False, f"restore exited with {result.returncode}: {result.stderr[-300:]}"
            [(row_count,)] = target.execute("SELECT count(*) FROM events")
            return row_count == 40, f"the restored cluster has {row_count} of 40 rows"


run_reproducer(reproduce)
