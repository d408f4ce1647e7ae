"""A PostgreSQL server that the operator runs for a replica."""

import contextlib
import os
import subprocess

from support.replicas import execute_on_server
from support.waiting import wait_for_result, wait_until


@contextlib.contextmanager
def attach_server(cluster, settings):
    """Runs the server of replica-1 as in docs/operations.md. Yields the replica's refusal, or "" if it serves."""
    [(bin_directory,)] = execute_on_server(cluster, "replica-1", "SELECT setting FROM pg_config WHERE name = 'BINDIR'")
    node_directory = f"{cluster.directory}/data/replica-1"
    socket_directory = f"{cluster.work_directory}/attached"
    os.mkdir(socket_directory, 0o700)
    user_id = os.stat(f"{node_directory}/engine/data").st_uid
    os.chown(socket_directory, user_id, -1)
    # The node runs as root here, and not as the server's user.
    os.chown(node_directory, user_id, -1)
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

    def find_decided_node():
        node = cluster.get_node("replica-1")
        return node if node["state"] == "up" or "correct the settings" in node["detail"] else None

    run_pg_ctl("-l", f"{socket_directory}/log", "-o", f"-c config_file={socket_directory}/conf", "start")
    try:
        # The detail changes with each attempt of the agent, so a second query could miss the refusal.
        node = wait_for_result(find_decided_node, "replica-1 to serve or to refuse its server")
        if node["state"] == "up":
            cluster.wait_for_replica(1)
        yield "" if node["state"] == "up" else node["detail"]
    finally:
        run_pg_ctl("-m", "immediate", "stop")
