"""At READ COMMITTED, SKIP LOCKED must skip a locked row after the certifier leader has failed.

Promise: a killed leader only costs time.
Trigger: replica-2 is the home, although a dispatcher would prefer replica-1. The leader is killed, and a worker on another
  dispatcher asks for a job while the holder's dispatcher is paused.
Expected: the workers get different jobs, and both commit.
Former cause: the new leader knew no home, and accepted the other dispatcher's claim for replica-1.
"""

import os
import signal

import pytest

from support.home import find_home
from support.nodes import get_leader_id, get_process_id
from support.processes import pause_process
from support.sql import call_with_retry, execute, try_execute
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

CLAIM_SQL = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
# After 3 s, the replica would roll the holder back.
MAX_PAUSE_SECONDS = 2


def claim_job(worker):
    """Returns the job's id and the replica that has its lock."""
    execute(worker, "ROLLBACK")
    [(job_id,)] = execute(worker, CLAIM_SQL)
    return job_id, execute(worker, "SHOW lazyrep.last_replica")[0][0]


@pytest.mark.cluster(certifiers=3)
def test_election_moves_home(cluster):
    cluster.retry_transaction("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    cluster.wait_for_replica(2)
    with pause_process(get_process_id(cluster, "replica-1"), CONDITION_TIMEOUT_SECONDS):
        wait_for_result(lambda: find_home(cluster) == 2, "replica-2 as the home")
    cluster.retry_transaction("SELECT random()", dispatcher=2, replica=1)
    holder, worker = cluster.connect_with_retry(dispatcher=1), cluster.connect_with_retry(dispatcher=2)
    leader_pid = get_process_id(cluster, get_leader_id(cluster))
    first_claim = call_with_retry(lambda: claim_job(holder))
    with pause_process(get_process_id(cluster, "dispatcher-1"), MAX_PAUSE_SECONDS):
        os.kill(leader_pid, signal.SIGKILL)
        second_claim = call_with_retry(lambda: claim_job(worker))
    assert (first_claim, second_claim) == ((1, "replica-2"), (2, "replica-2"))
    assert [try_execute(connection, "DELETE FROM jobs WHERE id = %s; COMMIT", [job_id])[1]
            for connection, job_id in ((holder, 1), (worker, 2))] == [None, None]
