"""Makes base backups due, and waits for them."""

import contextlib
import os

from support.indexes import CREATE_ZONE_PROBE, INSERT_ZONE_PROBE, TIME_ZONE
from support.nodes import get_metric, read_metric
from support.sql import retry_transaction
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_until

# A base backup follows 256 KB of writesets, and the log below it is then deleted.
FREQUENT_BACKUP_SETTINGS = {
    "backup.interval_kb": 256,
    "backup.interval_percent": 0,
    "certifier.segment_kb": 16,
    "certifier.log_retention_kb": 0,
    "certifier.stream_memory_kb": 0,
    "postgres.shared_buffers_mb": 64,
}
# These only make a base backup and the truncation of the log due after little data.
BACKUP_SETTINGS = {"backup.interval_kb": 300, "backup.interval_percent": 0, "certifier.stream_memory_kb": 0,
                   "certifier.log_retention_kb": 0, "certifier.segment_kb": 16}


def create_zone_probe(cluster):
    """Gives the next base backup an index whose keys only the session of its writer determines."""
    if cluster.engine == "postgres" and not cluster.retry_transaction("SELECT FROM pg_class WHERE relname = 'zone_probe'"):
        cluster.retry_transaction(f"SET LOCAL timezone = '{TIME_ZONE}'; {CREATE_ZONE_PROBE} {INSERT_ZONE_PROBE}")
        cluster.may_have_zone_probe = True


def trigger_backup(cluster, timeout_seconds=CONDITION_TIMEOUT_SECONDS):
    """Commits more than backup.interval_kb, and returns whether a new backup was logged in time."""
    previous_version = get_metric(cluster, "certifier-1", "certifier_retained_version")
    create_zone_probe(cluster)
    cluster.retry_transaction("CREATE TABLE IF NOT EXISTS filler (content text)")
    cluster.retry_transaction("INSERT INTO filler VALUES (%s)", (os.urandom(150_000).hex(),))
    return wait_until(
        lambda: get_metric(cluster, "certifier-1", "certifier_retained_version") > previous_version, timeout_seconds)


def truncate_log(cluster, timeout_seconds=CONDITION_TIMEOUT_SECONDS):
    """Returns whether two backups were logged. The second one releases the first log segment."""
    return trigger_backup(cluster, timeout_seconds) and trigger_backup(cluster, timeout_seconds)


def has_base_backup(certifier_http_port):
    return read_metric(certifier_http_port, "lazyrep_certifier_retained_version") > 1


def grow_log(cluster):
    """Commits 400 KB, which makes a base backup due under BACKUP_SETTINGS."""
    create_zone_probe(cluster)
    with contextlib.closing(cluster.connect_with_retry()) as connection:
        retry_transaction(connection, "CREATE TABLE events (payload text)")
        for _ in range(40):
            retry_transaction(connection, "INSERT INTO events VALUES (%s)", (os.urandom(5000).hex(),))
