"""Running nodes notice a second accepted data loss whose history has a lower id than the lost one.

Trigger: the clock of the first `format` is years ahead, and no certifier disk survives the second loss.
Former cause: a dispatcher and a replica ignored the leaders of lower histories.
"""

import pytest

from support.data_loss import CERTIFIER_IDS, SURVIVOR_ID, accept_data_loss, lose_commit_of_future_history, read_owner
from support.nodes import delete_data, start_nodes
from support.sql import execute_with_retry
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until


@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1)
def test_second_data_loss_lowers_history_id(cluster):
    connection = lose_commit_of_future_history(cluster, "+3y")
    delete_data(cluster, SURVIVOR_ID)
    accept_data_loss(cluster, dict.fromkeys(CERTIFIER_IDS, "+0d"))
    start_nodes(cluster, *CERTIFIER_IDS)

    outcomes = []

    def has_session_ended():
        outcomes.append(read_owner(connection))
        return outcomes[-1] == "closed"

    assert wait_until(has_session_ended, CONDITION_TIMEOUT_SECONDS), f"the session of the lost history got {outcomes[-1]}"
    assert [("lost",)] not in outcomes
    rows, error = execute_with_retry(cluster, "CREATE TABLE IF NOT EXISTS seats (id int PRIMARY KEY); SELECT * FROM seats",
                                     CONDITION_TIMEOUT_SECONDS)
    assert rows == [], f"the new history has rows={rows}, error={error}"
