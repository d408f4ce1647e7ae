"""After a power loss soon after its start, a replica with an attached server never returns without an operator.

Trigger: the replica's machine loses power after the agent has started, and before PostgreSQL's next checkpoint. The test puts
the replica's data on an ext4 loop device, and shuts that file system down, which drops all unsynced writes.

Effect: every start of the engine fails with XX000 'bad magic number in sequence "draw_tickets"'. A managed server recovers
through a second crash recovery. An attached one stays out of service, also after a clean restart of the server.

Cause: schema/sequences.sql runs ALTER SEQUENCE ... RESTART on the UNLOGGED sequence lazyrep_internal.draw_tickets at every
start, which gives it new files that only the next checkpoint syncs. PostgreSQL's recovery replays the init fork into a
buffer, but copies the zeroed file to the main fork. The same statement then fails at the next start, because it reads that
fork.
"""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time

from support.attached_server import attach_server
from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_data_directory, get_process_id, has_exited, is_node_up, start_nodes
from support.replicas import execute_on_server
from support.waiting import wait_for_result, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
RECOVERY_TIMEOUT_SECONDS = 45


def run_program(*arguments, **options):
    subprocess.run(arguments, check=True, capture_output=True, cwd="/", timeout=120, **options)


@contextlib.contextmanager
def mount_loop_device(cluster, directory):
    """Moves `directory` to an ext4 image, and yields the image's path. Requires root."""
    image_path = f"{cluster.work_directory}/replica.img"
    cluster.run_command("cluster", "stop-node", "replica-1")
    os.rename(directory, f"{directory}.original")
    os.mkdir(directory)
    run_program("mkfs.ext4", "-q", image_path, "512M")
    run_program("mount", "-o", "loop", image_path, directory)
    try:
        run_program("cp", "-aT", f"{directory}.original", directory)
        run_program("sync", "-f", directory)
        cluster.run_command("cluster", "up")
        yield image_path
    finally:
        cluster.run_command("cluster", "down", check=False)
        subprocess.run(["umount", "--lazy", directory])


def drop_unsynced_writes(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def check_return_after_power_loss(has_checkpoint):
    with Cluster(replicas=1, dispatchers=1) as cluster:
        directory = get_data_directory(cluster, "replica-1")
        data_directory = f"{directory}/engine/data"
        with mount_loop_device(cluster, directory) as image_path, attach_server(cluster, {}):
            [(bin_directory,)] = execute_on_server(cluster, "replica-1", "SELECT setting FROM pg_config WHERE name = 'BINDIR'")
            with open(f"{data_directory}/postmaster.pid") as file:
                postmaster_pid = int(file.readline())
            server_options = f"-c config_file={cluster.work_directory}/attached/conf"

            def run_pg_ctl(*arguments):
                run_program(f"{bin_directory}/pg_ctl", "-D", data_directory, "-w", "-l", os.devnull, "-o", server_options,
                            *arguments, user=os.stat(data_directory).st_uid)

            cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
            cluster.retry_transaction("INSERT INTO seats VALUES (1)")
            if has_checkpoint:
                execute_on_server(cluster, "replica-1", "CHECKPOINT")
            # The WAL writer syncs the WAL within this time.
            time.sleep(2)

            agent_pid = get_process_id(cluster, "replica-1")
            drop_unsynced_writes(directory)
            os.kill(agent_pid, signal.SIGKILL)
            with contextlib.suppress(ProcessLookupError):
                os.kill(postmaster_pid, signal.SIGQUIT)
            wait_for_result(lambda: has_exited(agent_pid) and has_exited(postmaster_pid), "the exit of the agent and its server")
            run_program("umount", directory)
            run_program("mount", "-o", "loop", image_path, directory)
            with contextlib.suppress(FileNotFoundError):
                os.remove(f"{data_directory}/postmaster.pid")

            run_pg_ctl("start")
            start_nodes(cluster, "replica-1")
            assert wait_until(lambda: is_node_up(cluster, "replica-1"), RECOVERY_TIMEOUT_SECONDS), (
                f"replica-1 is not up after {RECOVERY_TIMEOUT_SECONDS} s: {cluster.get_node('replica-1')['detail']}")
            assert cluster.retry_transaction("SELECT id FROM seats") == [(1,)]


@known_issue("replica-1 is not up after .*bad magic number", race="the kernel can write the file before the power loss")
def test_replica_returns_after_power_loss():
    check_return_after_power_loss(has_checkpoint=False)


def test_control_with_checkpoint_before_power_loss():
    check_return_after_power_loss(has_checkpoint=True)
