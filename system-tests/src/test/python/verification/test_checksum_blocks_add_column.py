"""ADD COLUMN during `verify` stops readers of its table until the table's checksum is complete.

Trigger: a plain ADD COLUMN on a large table while the replicas compute its checksum. There is no fault, and no client
  has an open transaction. Each automatic base backup computes the same checksums.
Expected: a query of the table is answered within 15 s.
Former cause: `ChecksumSnapshot.computeChecksum` (engine-postgres, apply/ChecksumSnapshot.java) holds ACCESS SHARE
  during one scan of the whole table. `BlockerResolver` and `LockWaitResolver` end only backends of the pool and of
  index builds, so the checksum never yields to DDL.
"""

import subprocess
import threading
import time

import pytest

from support.cluster import LAUNCHER
from support.replicas import execute_on_server
from support.waiting import wait_until

TIMEOUT_SECONDS = 15
MIGRATION = "ALTER TABLE payments ADD COLUMN note text"
CHECKSUM_BACKENDS = ("SELECT pid FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"
                     " AND query LIKE '%pg_relation_filenode%scan_table%'")


@pytest.mark.cluster(dispatchers=1)
def test_checksum_blocks_add_column(cluster):
    # The long text of these numbers gives a small table the checksum time of one with 26 GB.
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, amount numeric)")
    cluster.execute("INSERT INTO payments SELECT id, 1e130000 FROM generate_series(1, 200000) id")
    verifier = subprocess.Popen([LAUNCHER, "verify", "--no-rebuild", "--dir", cluster.directory],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        if not wait_until(lambda: all(execute_on_server(cluster, replica_id, CHECKSUM_BACKENDS)
                                      for replica_id in ("replica-1", "replica-2")), 120):
            raise RuntimeError("the replicas started no checksum within 120 s")
        threading.Thread(target=cluster.execute, args=(MIGRATION,), daemon=True).start()
        time.sleep(2)
        # Only the replica that runs the ALTER TABLE has its lock request, and routing can choose either.
        readers = {replica: threading.Thread(target=cluster.execute, daemon=True, kwargs={"replica": replica},
                                             args=(f"SELECT id FROM payments WHERE id = {replica or 3}",))
                   for replica in (None, 1, 2)}
        for reader in readers.values():
            reader.start()
        if wait_until(lambda: not any(reader.is_alive() for reader in readers.values()), TIMEOUT_SECONDS):
            return
        blocked_sessions = [f"replica-{replica}" if replica else "default routing"
                            for replica, reader in readers.items() if reader.is_alive()]
        waiters = cluster.execute("SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
        pytest.fail(f"the queries with {blocked_sessions} had no answer after {TIMEOUT_SECONDS} s;"
                    f" waiting for a lock: {waiters}")
    finally:
        verifier.kill()
        verifier.wait()
