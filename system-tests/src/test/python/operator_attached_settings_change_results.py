#!/usr/bin/python3
"""An attached replica serves with server settings that change results, so one query has two answers.

Class: wrong answer. Promises: O18 (the agent checks the settings that "equal results depend on"), B1, S1.
Trigger: the configuration file of one attached server has timezone_abbreviations = 'India', array_nulls = off,
  transform_null_equals = on and extra_float_digits = 0. There is no fault. The control sets only work_mem.
Expected: the replica refuses the settings, or answers like the other one.
Actual: it serves. The same INSERT stores another time and another array, depending on its replica.
Cause: ServerConfiguration.listProblems checks a fixed list of names, which lacks these, and client sessions inherit
  the server's values. It also accepts zero_damaged_pages, ignore_checksum_failure and restart_after_crash.
"""

import contextlib
import os
import subprocess

from harness import Cluster, run_reproducer, wait_until
from operator_support import execute_on_server

SETTINGS = dict(timezone_abbreviations="India", array_nulls="off", transform_null_equals="on", extra_float_digits=0)
INSERT = """INSERT INTO events VALUES ('2030-01-01 12:00 IST', '{NULL}')
            RETURNING starts_at::text, tags, NULL::int = NULL, (0.1::float8 + 0.2)::text"""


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
    with (Cluster(launcher, port, dispatchers=1) as cluster,
          attach_server(cluster, {"work_mem": "8MB"} if is_control else SETTINGS) as refusal):
        if refusal:
            return not is_control, f"replica-1 does not serve: {refusal}"
        cluster.execute("CREATE TABLE events (starts_at timestamptz, tags text[])")
        attached_rows, managed_rows = (cluster.execute(INSERT, replica=replica) for replica in (1, 2))
        return attached_rows == managed_rows, f"replica-1 returned {attached_rows}, and replica-2 {managed_rows}"


run_reproducer(reproduce)
