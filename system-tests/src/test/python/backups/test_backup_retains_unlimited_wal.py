"""The source of a base backup retains WAL without a limit.

Trigger: bulk loads while a slow base backup copies a replica.
Expected: `pg_wal` stays below six times `postgres.max_wal_size_mb`. A fix with a separate limit must set that limit in
  SETTINGS.
Former cause: `PostgresImage.startBackup` (engine-postgres, backup/PostgresImage.java) holds a replication slot until
  the end of the copy, and `ServerConfiguration` sets no `max_slot_wal_keep_size`.
"""

import contextlib
import glob

from support.backups import BACKUP_SETTINGS, grow_log
from support.cluster import Cluster
from support.sql import execute

MAX_WAL_SIZE_MB = 64
SEGMENT_MB = 16
SETTINGS = {"backup.rate_mb_per_second": 1, "postgres.max_wal_size_mb": MAX_WAL_SIZE_MB,
            "postgres.max_backup_wal_mb": MAX_WAL_SIZE_MB}


def test_backup_retains_unlimited_wal():
    settings = SETTINGS | BACKUP_SETTINGS
    with Cluster(replicas=1, dispatchers=1, settings=settings) as cluster:
        cluster.execute("CREATE TABLE staging (payload text); ALTER TABLE staging ALTER payload SET STORAGE PLAIN")
        grow_log(cluster)
        peak_mb = 0
        with contextlib.closing(cluster.connect()) as connection:
            for _ in range(10):
                execute(connection, "INSERT INTO staging SELECT repeat('x', 4000) FROM generate_series(1, 10000)")
                execute(connection, "TRUNCATE staging")
                segments = glob.glob(f"{cluster.directory}/data/replica-1/engine/data/pg_wal/0*")
                peak_mb = max(peak_mb, SEGMENT_MB * len(segments))
        assert peak_mb < 6 * MAX_WAL_SIZE_MB, f"pg_wal reached {peak_mb} MB with max_wal_size_mb={MAX_WAL_SIZE_MB}"
