"""A home replica that cannot write to /tmp must report that, and another replica must become the home.

Trigger: the home's agent cannot write its reply file. A directory with that file's name causes the same IOException as
  a full /tmp, and needs no mount.
Former cause: the agent answers nextval and advisory lock calls through a file in /tmp (AgentCalls.writeReply). A failed
  write gave that statement 57P03, but neither the heartbeat nor the status reported it, so routing kept choosing the
  replica. The replica still applies versions, so `verify` must compare it.
"""

import pathlib

import pytest

from support.nodes import get_data_directory, is_node_up
from support.sql import execute, retry_transaction, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result, wait_until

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


@pytest.mark.cluster(dispatchers=1)
def test_full_tmp_keeps_home_in_service(cluster):
    connection = cluster.connect_with_retry()
    retry_transaction(connection, "CREATE TABLE orders (id bigserial PRIMARY KEY, note text);"
                                  "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (1)")
    cluster.wait_for_replica(1)
    cluster.wait_for_replica(2)
    wait_for_result(lambda: run_transaction(connection) is None, "the first commit")
    [(home_id,)] = execute(connection, "SHOW lazyrep.last_replica")
    home = cluster.connect_with_retry(replica=int(home_id.removeprefix("replica-")))
    reply_path = get_socket_directory(cluster, home_id) / "reply.new"
    reply_path.mkdir()
    # On a loaded machine the home can change before a locking transaction has met the fault.
    if not wait_until(lambda: try_execute(home, "SELECT nextval('orders_id_seq')")[1]
                      and "reply file" in cluster.get_node(home_id)["detail"], CONDITION_TIMEOUT_SECONDS):
        pytest.fail(f"the status of {home_id} does not report the fault")
    if is_node_up(cluster, home_id):
        pytest.fail(f"/health of {home_id} is 200")
    if not wait_until(lambda: run_transaction(connection) is None, CONDITION_TIMEOUT_SECONDS):
        pytest.fail("no locking transaction committed")
    result = cluster.run_command("verify", check=False)
    if result.returncode != 0:
        pytest.fail(f"verify exited with {result.returncode}: {result.stdout}{result.stderr}")
    reply_path.rmdir()
    wait_for_result(lambda: is_node_up(cluster, home_id), f"the recovery of {home_id}")
    retry_transaction(home, "SELECT nextval('orders_id_seq')")
