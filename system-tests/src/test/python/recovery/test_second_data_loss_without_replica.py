"""A dispatcher misses a second accepted data loss with an earlier clock, if it alone knows the lost history.

Promise: after an accepted data loss every session ends, and no transaction sees a lost commit.
Trigger: as in test_second_data_loss_reuses_history_id.py, and no replica runs during the second `format`.
Former cause: no message tells `format` the history id of a dispatcher.
"""

import pytest

from support.data_loss import accept_second_data_loss, lose_commit_of_future_history, read_owner
from support.nodes import kill_nodes
from support.waiting import wait_until

DETECTION_TIMEOUT_SECONDS = 5


@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1)
def test_second_data_loss_without_replica(cluster):
    connection = lose_commit_of_future_history(cluster)
    kill_nodes(cluster, "replica-1")
    accept_second_data_loss(cluster)
    wait_until(lambda: read_owner(connection) == "closed", DETECTION_TIMEOUT_SECONDS)
    outcome = read_owner(connection)
    assert outcome == "closed", f"the session of the lost history got {outcome}"
