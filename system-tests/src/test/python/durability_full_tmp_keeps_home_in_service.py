"""A home replica that cannot write to /tmp refuses every locking transaction with a serial id, and stays the home.

Trigger: the home's agent cannot write its reply file. A directory with that file's name causes the same IOException as
a full /tmp, and needs no mount.
Cause: the agent answers nextval and advisory lock calls through a file in /tmp (AgentCalls.writeReply). A failed write
gives that statement 57P03, but neither the heartbeat nor the status reports it, so routing keeps choosing the replica.
"""

import collections
import pathlib
import time

from durability_support import get_data_directory
from harness import Cluster, execute, retry_transaction, run_reproducer, wait_for_result
from isolation_support import try_execute

ATTEMPT_SECONDS = 15
STATEMENTS = ("BEGIN", "SELECT * FROM shows FOR UPDATE", "INSERT INTO orders (note) VALUES ('a')", "COMMIT")


def run_transaction(connection):
    """Returns the SQLSTATE of the first error, or None."""
    for sql in STATEMENTS:
        if sqlstate := try_execute(connection, sql)[1]:
            execute(connection, "ROLLBACK")
            return sqlstate
    return None


def get_socket_directory(cluster, replica_id):
    pid_path = next(pathlib.Path(get_data_directory(cluster, replica_id)).rglob("postmaster.pid"))
    return pathlib.Path(pid_path.read_text().splitlines()[4])


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        connection = cluster.connect_with_retry()
        retry_transaction(connection, "CREATE TABLE orders (id bigserial PRIMARY KEY, note text);"
                                      "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1)")
        cluster.wait_for_replica(1)
        cluster.wait_for_replica(2)
        wait_for_result(lambda: run_transaction(connection) is None, "the first commit")
        [(home_id,)] = execute(connection, "SHOW lazyrep.last_replica")
        if not is_control:
            (get_socket_directory(cluster, home_id) / "reply.new").mkdir()
        outcomes, deadline = collections.Counter(), time.monotonic() + ATTEMPT_SECONDS
        while not outcomes[None] and time.monotonic() < deadline:
            outcomes[run_transaction(connection)] += 1
            time.sleep(0.2)
        return outcomes[None] > 0, f"SQLSTATEs of the locking transactions in {ATTEMPT_SECONDS} s: {dict(outcomes)}"


run_reproducer(reproduce)
