"""A paused certifier that resumes after its replacement forms a quorum without an acknowledged commit.

Trigger: certifier-2 is paused and moved to another host. The new process and certifier-1 commit a sale while certifier-3 is
down, and then become unreachable. The old process resumes, and certifier-3, a replica and a dispatcher start with the
previous configuration, as if that address had returned to the old machine.

Effect: the old certifier-2 and certifier-3 elect a leader, and a query lacks the acknowledged sale, instead of getting 57P03.

Cause: GenerationRule is applied only when a node starts. Raft messages and confirmations are accepted from a running process
whose generation a later one has superseded.
"""

import contextlib
import re
import signal
import subprocess
import time

from support.cluster import LAUNCHER, Cluster
from support.known_issues import known_issue
from support.nodes import delete_shared_memory_record, is_node_up, kill_nodes, read_config
from support.sql import execute_with_retry
from support.waiting import wait_for_result

READ_SALES = "SELECT seat FROM sales ORDER BY seat"


@contextlib.contextmanager
def run_node(cluster, node_id, config_name):
    with open(f"{cluster.directory}/logs/{node_id}-{config_name}.log", "w") as log:
        process = subprocess.Popen([LAUNCHER, "node", "--config", f"{cluster.directory}/{config_name}", "--id", node_id],
                                   env=cluster.environment, stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def write_config(cluster, name, text):
    with open(f"{cluster.directory}/{name}", "w") as file:
        file.write(text)


def move_certifier(config):
    """Returns `config` with another host and an empty data directory for certifier-2."""
    return re.sub(r"\[nodes.certifier-2\][^\[]*",
                  lambda match: match[0].replace("127.0.0.1", "127.0.0.2").replace("data/certifier-2", "data/moved"), config)


def is_confirmed(cluster, config_name):
    with open(f"{cluster.directory}/logs/certifier-2-{config_name}.log") as log:
        return "Confirmed with" in log.read()


def read_after_move(does_old_process_resume):
    """Returns the seats that dispatcher-2 shows after the sale of seat 2, or None if it answers no query."""
    with Cluster(engine="embedded", replicas=2, certifiers=3, dispatchers=2) as cluster, contextlib.ExitStack() as stack:
        cluster.retry_transaction("CREATE TABLE sales (seat int PRIMARY KEY); INSERT INTO sales VALUES (1)")
        cluster.retry_transaction(READ_SALES, replica=2)
        write_config(cluster, "old.toml", read_config(cluster))
        for node_id in ("dispatcher-2", "replica-2", "certifier-2"):
            cluster.run_command("cluster", "stop-node", node_id)
        old_process = stack.enter_context(run_node(cluster, "certifier-2", "old.toml"))
        wait_for_result(lambda: is_node_up(cluster, "certifier-2"), "the start of certifier-2")
        old_process.send_signal(signal.SIGSTOP if does_old_process_resume else signal.SIGKILL)

        # The new machine has its own shared memory.
        delete_shared_memory_record(cluster, "certifier-2")
        write_config(cluster, "lazyrep.toml", move_certifier(read_config(cluster)))
        with run_node(cluster, "certifier-2", "lazyrep.toml"):
            wait_for_result(lambda: is_confirmed(cluster, "lazyrep.toml"), "the confirmation of the moved certifier")
            cluster.retry_transaction("UPDATE sales SET seat = 1")
            # Lets the moved certifier catch up.
            time.sleep(8)
            kill_nodes(cluster, "certifier-3")
            if execute_with_retry(cluster, "INSERT INTO sales VALUES (2)", 60)[0] != 1:
                raise RuntimeError("the sale was not acknowledged")
            kill_nodes(cluster, "certifier-1")
        for node_id in ("certifier-3", "replica-2", "dispatcher-2"):
            stack.enter_context(run_node(cluster, node_id, "old.toml"))
        old_process.send_signal(signal.SIGCONT)
        return execute_with_retry(cluster, READ_SALES, 25, dispatcher=2, replica=2)[0]


@known_issue(r"assert \[\(1,\)\] in", race="the old quorum can need longer than the query waits")
def test_acknowledged_sale_stays_visible():
    assert read_after_move(does_old_process_resume=True) in (None, [(1,), (2,)])


def test_control_with_old_process_ended():
    assert read_after_move(does_old_process_resume=False) in (None, [(1,), (2,)])
