"""A base backup reports an intact hash index as corrupt, and has its replica rebuilt.

Trigger: on PostgreSQL 15 or 16, VACUUM frees an overflow page of a hash index after a checkpoint. No fault.
Expected: the base backup succeeds, and the replica stays in service.
Former cause: PageVerifier.requireWrittenPage assumes that a page with a new LSN is dirty. _hash_freeovflpage sets the
  LSN of the bucket's page also if it moves no entry there, so that LSN is never written.
"""

import re

import pytest

from support.backups import BACKUP_SETTINGS, grow_log, has_base_backup
from support.nodes import read_log
from support.replicas import flush_table
from support.waiting import wait_until

REPLICA_IDS = ("replica-1", "replica-2")


@pytest.mark.cluster(dispatchers=1, settings=BACKUP_SETTINGS)
def test_hash_index_fails_base_backup(cluster):
    cluster.execute("CREATE TABLE jobs (id int PRIMARY KEY, queue_id int)")
    cluster.execute("CREATE INDEX ON jobs USING hash (queue_id)")
    cluster.execute("INSERT INTO jobs SELECT generate_series(1, 1000), 1")
    cluster.execute("VACUUM jobs")
    cluster.execute("INSERT INTO jobs SELECT generate_series(1001, 2000), 1")
    for replica_id in REPLICA_IDS:
        flush_table(cluster, replica_id, "jobs")
    cluster.execute("DELETE FROM jobs WHERE id > 1000")
    cluster.execute("VACUUM jobs")
    grow_log(cluster)
    http_port = cluster.get_node("certifier-1")["http_port"]

    def find_rebuild():
        logs = "".join(read_log(cluster, replica_id) for replica_id in REPLICA_IDS)
        return re.search("rebuilding: .*outdated on disk", logs)

    if not wait_until(lambda: find_rebuild() or has_base_backup(http_port), 60):
        raise RuntimeError("neither a base backup nor a rebuild within 60 s")
    if rebuild := find_rebuild():
        pytest.fail(f"a base backup had the intact replica rebuilt: {rebuild[0]}")
