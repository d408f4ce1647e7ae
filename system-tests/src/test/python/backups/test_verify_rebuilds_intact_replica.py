"""`verify` reports a difference between identical replicas, and rebuilds an intact one.

Trigger: a migration without a rewrite, here ADD COLUMN and DROP COLUMN, commits while `verify` reads an earlier table.
  There is no fault. The comparison of each automatic base backup uses the same code.
Expected: `verify` reports identical replicas, or fails without naming a difference. Nothing is rebuilt.
Former cause: `ChecksumSnapshot.computeChecksum` (engine-postgres, apply/ChecksumSnapshot.java) hashes `record_out(t.*)`
  of each table long after the snapshot was taken, while the applier continues. Rows come from the snapshot, but the
  column list comes from the current catalog. A replica that reads the table before the migration and one that reads it
  afterwards get different checksums for one version. `RewriteHistory.isSnapshotValid` detects only rewrites and
  truncations.
"""

import contextlib
import threading
import time

import pytest

from support.sql import retry_transaction

DURATION_SECONDS = 100


def run_migrations(cluster, stop_event):
    statements = ["ALTER TABLE venues ADD COLUMN note text", "ALTER TABLE venues DROP COLUMN note"]
    with contextlib.closing(cluster.connect()) as connection:
        while not stop_event.is_set():
            for statement in statements:
                retry_transaction(connection, statement)
                stop_event.wait(0.15)


@pytest.mark.cluster(replicas=3, dispatchers=1)
def test_verify_rebuilds_intact_replica(cluster):
    # The long text of these numbers gives a small table the checksum time of a large one.
    cluster.execute("CREATE TABLE payments (id int PRIMARY KEY, amount numeric)")
    cluster.execute("INSERT INTO payments SELECT id, 1e100000 FROM generate_series(1, 4000) id")
    cluster.execute("CREATE TABLE venues (id int PRIMARY KEY, capacity int)")
    cluster.execute("INSERT INTO venues VALUES (1, 100)")
    stop_event = threading.Event()
    thread = threading.Thread(target=run_migrations, args=(cluster, stop_event), daemon=True)
    thread.start()
    deadline = time.monotonic() + DURATION_SECONDS
    run_count = 0
    try:
        while run_count < 10 and time.monotonic() < deadline:
            run_count += 1
            output = cluster.run_command("verify", "--timeout=20", check=False).stdout
            if " differs " in output or "being rebuilt" in output:
                pytest.fail(f"run {run_count} of verify on intact replicas printed: {output}")
    finally:
        stop_event.set()
        thread.join(20)
