"""At READ COMMITTED, SKIP LOCKED must skip a locked row after the certifier leader has failed.

Promise: a killed leader only costs time.
Trigger: replica-2 is the home. The leader is killed, and a worker on another dispatcher asks for a job before the
  holder's dispatcher renews its claim. A pause of that dispatcher forces this order.
Expected: the workers get different jobs.
Actual: both get the same job, and only one can commit.
Cause: the new leader knows no home, and accepts the other dispatcher's claim for replica-1.
"""

import os
import signal

import pytest

from support.known_issues import known_issue
from support.processes import pause_process
from support.sql import call_with_retry, execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

CLAIM_SQL = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
# After 3 s, the replica would roll the holder back.
MAX_PAUSE_SECONDS = 2
# An election can outlast the pause.
MAX_ATTEMPT_COUNT = 2


def claim_job(worker):
    """Returns the job's id and the replica that has its lock."""
    execute(worker, "ROLLBACK")
    [(job_id,)] = execute(worker, CLAIM_SQL)
    return job_id, execute(worker, "SHOW lazyrep.last_replica")[0][0]


@known_issue("both workers got job", race="the order of the sessions is not forced")
@pytest.mark.cluster(certifiers=3)
def test_election_moves_home(cluster):
    cluster.retry_transaction("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    cluster.wait_for_replica(2)
    holder, worker = cluster.connect_with_retry(dispatcher=1), cluster.connect_with_retry(dispatcher=2)
    dispatcher_pid = cluster.get_node("dispatcher-1")["pid"]
    with pause_process(cluster.get_node("replica-1")["pid"], CONDITION_TIMEOUT_SECONDS):
        first_claim = call_with_retry(lambda: claim_job(holder))
    cluster.retry_transaction("SELECT random()", dispatcher=2, replica=1)
    for _ in range(MAX_ATTEMPT_COUNT):
        cluster.run_command("cluster", "up")
        [certifier_pid, *_] = wait_for_result(lambda: [
            node["pid"] for node in cluster.get_status()["nodes"]
            if node["role"] == "certifier" and node.get("leader")], "a certifier to kill")
        with pause_process(dispatcher_pid, MAX_PAUSE_SECONDS):
            os.kill(certifier_pid, signal.SIGKILL)
            second_claim = call_with_retry(lambda: claim_job(worker))
        execute(worker, "ROLLBACK")
        if first_claim[0] == second_claim[0]:
            pytest.fail(f"both workers got job {first_claim[0]}, on {first_claim[1]} and {second_claim[1]}")
