"""Updates are refused for good if the WAL of a base backup fits on only one certifier.

Trigger: one follower has more free space than the other two certifiers. It takes a backup under load, and the log reaches the
room that the others keep for that backup before the copy ends. Updates are then refused, as documented.

Effect: the stored backup includes the WAL of its copy, so it exceeds that room, and neither other certifier fetches it. A new
backup would have almost no WAL and would fit, but none is taken. All updates get 57P03 until an operator enlarges a disk.
With three equally small disks, the same cluster recovers by itself.

Cause: BackupManager.describeSpace reserves the size of the base files only. BackupSchedule.isBackupDue needs a growth of the
log after the candidate even if the backup is urgent, and StorageState.withBackup ignores a backup of the same version, but
the log cannot grow while updates are refused.

The settings only scale the sizes down. With the defaults, a backup with more than 512 MB of WAL has this effect. The log must
reach that room well before the copy of about 45 s ends, so the test can pass on a starved machine. Requires root, for tmpfs
mounts.
"""

import contextlib
import os
import re
import shutil
import subprocess
import time

import psycopg2

from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import get_data_directory, get_leader_id, get_metric, read_log
from support.sql import execute
from support.waiting import wait_for_result

CERTIFIER_IDS = ["certifier-1", "certifier-2", "certifier-3"]
MIN_FREE_MB = 96
LOG_ROOM_MB = 120
SETTINGS = {"certifier.min_free_disk_mb": MIN_FREE_MB, "certifier.segment_kb": 4096, "certifier.snapshot_interval_kb": 4096,
            "backup.rate_mb_per_second": 1, "postgres.shared_buffers_mb": 32}
# The log grows, and the database does not.
REPLACE_ROWS = "BEGIN; TRUNCATE offers; INSERT INTO offers SELECT unnest(%s::bytea[]); COMMIT"
REFUSAL_TIMEOUT_SECONDS = 75


@contextlib.contextmanager
def mount_certifier_disks(cluster):
    cluster.run_command("cluster", "down")
    with contextlib.ExitStack() as stack:
        for certifier_id in CERTIFIER_IDS:
            directory = get_data_directory(cluster, certifier_id)
            os.rename(directory, f"{directory}.original")
            os.mkdir(directory)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=755", "tmpfs", directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory])
            subprocess.run(["cp", "-aT", f"{directory}.original", directory], check=True)
        stack.callback(cluster.run_command, "cluster", "down", check=False)
        cluster.run_command("cluster", "up")
        yield


def shrink_disk(cluster, certifier_id):
    """Leaves LOG_ROOM_MB beside the minimum and the next backup."""
    backup_bytes = wait_for_result(lambda: max(0, get_metric(cluster, certifier_id, "certifier_next_backup_bytes")),
                                   "the size of the next backup")
    directory = get_data_directory(cluster, certifier_id)
    size_bytes = shutil.disk_usage(directory).used + int(backup_bytes) + ((MIN_FREE_MB + LOG_ROOM_MB) << 20)
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", directory], check=True)


def write_log(cluster, total_mb):
    """Returns the last error if no update succeeds for REFUSAL_TIMEOUT_SECONDS, and otherwise None."""
    connection, success_time, written_bytes = cluster.connect_with_retry(), time.monotonic(), 0
    while written_bytes < total_mb << 20:
        rows = [os.urandom(1500) for _ in range(600)]
        try:
            execute(connection, REPLACE_ROWS, (rows,))
            success_time, written_bytes = time.monotonic(), written_bytes + sum(map(len, rows))
        except psycopg2.OperationalError as error:
            if time.monotonic() - success_time > REFUSAL_TIMEOUT_SECONDS:
                return f"{error.pgcode} {str(error).splitlines()[0]}"
            execute(connection, "ROLLBACK")
            time.sleep(1)
    return None


def check_updates_resume(has_larger_follower):
    with Cluster(certifiers=3, dispatchers=1, settings=SETTINGS) as cluster, mount_certifier_disks(cluster):
        cluster.retry_transaction("CREATE TABLE offers (content bytea)")
        # The first follower takes the backup.
        follower_id = min(set(CERTIFIER_IDS) - {get_leader_id(cluster)})
        for certifier_id in CERTIFIER_IDS:
            if certifier_id != follower_id or not has_larger_follower:
                shrink_disk(cluster, certifier_id)

        error = write_log(cluster, LOG_ROOM_MB + 50)
        events = {certifier_id: re.findall(r"(?:stored backup|no backup was stored|free disk space).*",
                                           read_log(cluster, certifier_id))[-2:] for certifier_id in CERTIFIER_IDS}
        print(events)
        assert error is None, f"updates are refused for {REFUSAL_TIMEOUT_SECONDS} s with {error}: {events}"


@known_issue("updates are refused for 75 s with 57P03", race="the log must fill the disks before the copy ends")
def test_updates_resume_with_one_larger_disk():
    check_updates_resume(has_larger_follower=True)


def test_control_updates_resume_with_equal_disks():
    check_updates_resume(has_larger_follower=False)
