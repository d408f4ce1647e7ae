"""While one of two replicas has a full disk, statements get errors that clients do not retry.

Requires root, for a tmpfs.
Trigger: the disk of replica-1 is full, and clients run large UPDATE statements and CREATE TABLE.
Expected: each statement succeeds on replica-2, or gets 40001 or 57P03.
Former cause: CaptureErrors.createSpoolError reports a local I/O error as an error of the statement.
  Applier.convertTrialFailure can likewise report it as 0A000.
"""

import collections

import pytest

from support.disks import fill_disk, mount_small_disk
from support.sql import execute, find_error

UPDATE = "UPDATE seats SET price = price + 1"


@pytest.mark.cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_full_replica_disk_errors_not_retryable(cluster):
    with mount_small_disk(cluster, "replica-1", 250):
        connection = cluster.connect(options=r"-cdefault_transaction_isolation=read\ committed -cwork_mem=256MB")
        execute(connection, "CREATE TABLE seats (id int PRIMARY KEY, price int, note text) WITH (fillfactor = 25)")
        execute(connection, "INSERT INTO seats SELECT id, 0, repeat('x', 500) FROM generate_series(1, 8000) id")
        cluster.retry_transaction(UPDATE, replica=1)
        fill_disk(cluster, "replica-1")
        statements = [UPDATE] * 4 + [f"CREATE TABLE table_{number} (id int PRIMARY KEY)" for number in range(4)]
        errors = collections.Counter(filter(None, (find_error(connection, sql) for sql in statements)))
    assert all(error[:5] in ("40001", "57P03") for error in errors), f"errors of {len(statements)} statements: {dict(errors)}"
