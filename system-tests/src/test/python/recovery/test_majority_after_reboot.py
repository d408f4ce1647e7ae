"""Two running certifiers out of three, with intact disks, serve nothing after one has rebooted.

Trigger: certifier-3 is down. certifier-2 reboots: its process and its shared-memory record are gone, and its disk is
  intact.
Expected: certifier-1 and certifier-2 form a quorum.
Actual: reads and writes get 57P03 until certifier-3 returns.
"""

import pytest

from support.known_issues import known_issue
from support.nodes import delete_shared_memory_record, kill_nodes, start_nodes
from support.sql import execute_with_retry


@known_issue(r"no commit within \d+ s: .*confirm that this disk is current")
@pytest.mark.cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1)
def test_majority_after_reboot(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, holder int)")
    cluster.execute("INSERT INTO seats VALUES (1, 0)")
    kill_nodes(cluster, "certifier-3", "certifier-2")
    delete_shared_memory_record(cluster, "certifier-2")
    start_nodes(cluster, "certifier-2")
    row_count, error = execute_with_retry(cluster, "UPDATE seats SET holder = 7", 60)
    if row_count == 1:
        return
    pytest.fail(f"no commit within 60 s: {error}; certifier-2: {cluster.get_node('certifier-2')['detail']}")
