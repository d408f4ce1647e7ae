#!/usr/bin/python3
"""An attached replica serves with event_triggers = off, and discards acknowledged DDL.

It needs PostgreSQL 17 or later: set LAZYREP_POSTGRES_BIN to its directory unless that is the default version.

Class: lost data. Promises: O18 (the agent checks the settings that capture depends on), B9.
Trigger: event_triggers = off in the configuration file of an attached server. A client adds a CHECK and revokes a
  privilege on that replica. There is no fault. The control sets it to on.
Expected: the replica refuses the setting, or the commit is on every replica.
Actual: both commands succeed, and take effect on no replica.
Cause: ServerConfiguration.ASSUMED_DEFAULTS lacks event_triggers. No DDL is captured, and the test for uncaptured DDL
  (hasHiddenDdl) compares only the names of objects.
"""

import contextlib
import os
import subprocess

from harness import Cluster, run_reproducer, wait_until
from operator_support import execute_on_server

QUERY = """SELECT count(*), has_table_privilege('public', 'stock', 'SELECT')
           FROM pg_constraint WHERE conrelid = 'stock'::regclass AND contype = 'c'"""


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
    bin_directory = os.environ.get("LAZYREP_POSTGRES_BIN")
    settings = {"postgres.bin_directory": bin_directory} if bin_directory else {}
    with Cluster(launcher, port, dispatchers=1, settings=settings) as cluster:
        [(server_version,)] = cluster.execute("SELECT current_setting('server_version_num')::int")
        if server_version < 170000:
            raise RuntimeError(f"server_version_num is {server_version}, expected at least 170000")
        with attach_server(cluster, {"event_triggers": "on" if is_control else "off"}) as refusal:
            if refusal:
                return not is_control, f"replica-1 does not serve: {refusal}"
            cluster.execute("CREATE TABLE stock (id int PRIMARY KEY, remaining int); GRANT SELECT ON stock TO PUBLIC",
                            replica=2)
            cluster.execute("ALTER TABLE stock ADD CHECK (remaining >= 0)", replica=1)
            cluster.execute("REVOKE SELECT ON stock FROM PUBLIC", replica=1)
            states = [cluster.execute(QUERY, replica=replica)[0] for replica in (1, 2)]
            return states == [(1, False)] * 2, (f"(CHECK count, PUBLIC has SELECT) by replica is {states} after both"
                                                " commands were acknowledged, expected (1, False)")


run_reproducer(reproduce)
