"""A second `format --accept-data-loss` with an earlier clock must end the sessions of the lost history.

Promise: after an accepted data loss every session ends, and no transaction sees a lost commit.
Trigger: the remaining certifier has the id of the lost history, but has seen none of its elections.
Former cause: only the clock and the certifiers' elections raised the id, so the new history got the id of the lost one.
"""

import pytest

from support.data_loss import accept_second_data_loss, lose_commit_of_future_history, read_owner
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

UNDEFINED_TABLE = "42P01"


@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1)
def test_second_data_loss_reuses_history_id(cluster):
    connection = lose_commit_of_future_history(cluster)
    accept_second_data_loss(cluster)
    outcomes = [read_owner(connection)]

    def is_table_missing():
        outcomes.append(read_owner(cluster.connect_with_retry() if connection.closed else connection))
        return outcomes[-1] == UNDEFINED_TABLE

    has_recovered = wait_until(is_table_missing, CONDITION_TIMEOUT_SECONDS)
    assert has_recovered and connection.closed and [("lost",)] not in outcomes, (
        f"the reads after the second loss gave {sorted(set(map(str, outcomes)))}")
