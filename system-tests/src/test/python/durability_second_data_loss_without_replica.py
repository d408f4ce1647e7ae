"""A dispatcher misses a second accepted data loss with an earlier clock, if it alone knows the lost history.

Promise: after an accepted data loss every session ends, and no transaction sees a lost commit.
Trigger: as in durability_second_data_loss_reuses_history_id.py, and no replica runs during the second `format`.
Cause: no message tells `format` the history id of a dispatcher.
"""

from data_loss_support import accept_second_data_loss, lose_commit_of_future_history, read_owner
from durability_support import kill_nodes
from harness import Cluster, run_reproducer, wait_until

DETECTION_TIMEOUT_SECONDS = 5


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, engine="embedded", replicas=1, certifiers=3, dispatchers=1) as cluster:
        connection = lose_commit_of_future_history(cluster)
        kill_nodes(cluster, "replica-1")
        accept_second_data_loss(cluster, is_control)
        wait_until(lambda: read_owner(connection) == "closed", DETECTION_TIMEOUT_SECONDS)
        outcome = read_owner(connection)
        return outcome == "closed", f"the session of the lost history got {outcome}"


run_reproducer(reproduce)
