"""Two accepted data losses, of which the second has the earlier clock."""

import contextlib
import shutil
import subprocess

import psycopg2

from support.cluster import LAUNCHER
from support.nodes import delete_data, delete_shared_memory_record, get_data_directory, get_leader_id, kill_nodes, start_nodes
from support.sql import execute
from support.waiting import wait_for_result

CERTIFIER_IDS = ("certifier-1", "certifier-2", "certifier-3")
SURVIVOR_ID = "certifier-3"
READ_OWNER = "SELECT owner FROM seats WHERE id = 1"


def accept_data_loss(cluster, clock_offsets):
    """Formats the certifiers that are the keys of `clock_offsets`, whose values are in libfaketime's notation."""
    environment = dict(cluster.environment, LD_PRELOAD="/usr/$LIB/faketime/libfaketimeMT.so.1",
                       FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    command = [LAUNCHER, "format", "--accept-data-loss", "--config", f"{cluster.directory}/lazyrep.toml", "--id"]
    processes = [subprocess.Popen([*command, node_id], env=dict(environment, FAKETIME=offset))
                 for node_id, offset in clock_offsets.items()]
    exit_codes = [process.wait() for process in processes]
    if any(exit_codes):
        raise RuntimeError(f"format exited with {exit_codes}")


def delete_certifier_disks(cluster):
    kill_nodes(cluster, *CERTIFIER_IDS)
    delete_data(cluster, *CERTIFIER_IDS)
    for node_id in CERTIFIER_IDS:
        delete_shared_memory_record(cluster, node_id)


def lose_commit_of_future_history(cluster, clock_offset="+1d"):
    """Returns a connection that has read the lost commit. The survivor has the history's id, but none of its elections."""
    survivor_directory, copy_directory = get_data_directory(cluster, SURVIVOR_ID), f"{cluster.work_directory}/survivor"
    delete_certifier_disks(cluster)
    accept_data_loss(cluster, {"certifier-1": "+0d", "certifier-2": "+0d", SURVIVOR_ID: clock_offset})
    shutil.copytree(survivor_directory, copy_directory)
    cluster.run_command("cluster", "up")

    def try_commit():
        # The change of the history ends the sessions that precede it.
        with contextlib.suppress(psycopg2.OperationalError):
            connection = cluster.connect()
            execute(connection, "CREATE TABLE IF NOT EXISTS seats (id int PRIMARY KEY, owner text)")
            execute(connection, "DELETE FROM seats; INSERT INTO seats VALUES (1, 'lost')")
            for _ in range(10):
                execute(connection, READ_OWNER)
            return connection
        return None

    connection = wait_for_result(try_commit, "a commit after the first loss")
    delete_certifier_disks(cluster)
    shutil.copytree(copy_directory, survivor_directory)
    return connection


def accept_second_data_loss(cluster):
    accept_data_loss(cluster, dict.fromkeys(("certifier-1", "certifier-2"), "+0d"))
    start_nodes(cluster, *CERTIFIER_IDS)
    get_leader_id(cluster)


def read_owner(connection):
    """Returns the rows, a SQLSTATE, or "closed"."""
    try:
        return execute(connection, READ_OWNER)
    except psycopg2.Error as error:
        return "closed" if connection.closed else error.pgcode
