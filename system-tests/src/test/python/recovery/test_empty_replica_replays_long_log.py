"""An empty replica replays the whole log, although a copy of a peer is much faster.

Trigger: the log still starts at version 1, and is far larger than the database. A replica starts with an empty disk.

Effect: it is out of service for the whole replay, such as 125 s on 16 machines where a copy took 39 s.

Cause: Rebuilder copies a peer only if the log lacks the replica's next version.
"""

import os

import pytest

from support.known_issues import known_issue
from support.nodes import delete_data, kill_nodes, read_log, start_nodes

# The database has about 8 MB. The settings keep the certifiers from taking a base backup.
LOG_MEGABYTES = 100
SETTINGS = {"backup.interval_kb": 4 << 20}
REPLACE_ROWS = "BEGIN; TRUNCATE offers; INSERT INTO offers SELECT unnest(%s::bytea[]); COMMIT"


def is_copied_after_disk_loss(cluster, megabytes):
    cluster.retry_transaction("CREATE TABLE offers (content bytea)")
    for _ in range(2 * megabytes):
        cluster.retry_transaction(REPLACE_ROWS, ([os.urandom(1000) for _ in range(500)],))
    kill_nodes(cluster, "replica-2")
    delete_data(cluster, "replica-2")
    start_nodes(cluster, "replica-2")
    assert cluster.retry_transaction("SELECT count(*), random() >= 0 FROM offers", replica=2) == [(500, True)]
    return "rebuilding" in read_log(cluster, "replica-2")


@known_issue("replica-2 has replayed the log")
@pytest.mark.cluster(dispatchers=1, settings=SETTINGS)
def test_long_log_is_not_replayed(cluster):
    assert is_copied_after_disk_loss(cluster, LOG_MEGABYTES), "replica-2 has replayed the log"


@pytest.mark.cluster(dispatchers=1, settings=SETTINGS)
def test_control_short_log_is_replayed(cluster):
    assert not is_copied_after_disk_loss(cluster, 1)
