"""`backup` exits with 0 for a directory whose last version does not restore.

Trigger: one of two replicas is stopped. The other has a heap page of zeros, so it accepts a second row with an existing
primary key. Other commits follow, and then `backup` runs.

Effect: `backup` exits with 0. `restore` exits with 1 and "23505: duplicate key value", without the version's number. It has
no option that skips a version, so no commit after that one can be restored from the directory.

Cause: BackupCommand.requireNoApplyFailure treats a replica that does not answer like one that has applied the log. It does
not require that any replica other than the origin has applied the copied versions. BackupRestorer.restoreBackup stops at the
first error.
"""

import contextlib

import psycopg2

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sales_table import create_sales, zero_page_of_first_seat


def back_up_and_restore(is_page_zeroed):
    """Returns the exit code of `backup`, and the result of `restore`."""
    with Cluster(replicas=2, dispatchers=1) as cluster:
        create_sales(cluster)
        cluster.run_command("cluster", "stop-node", "replica-2")
        if is_page_zeroed:
            zero_page_of_first_seat(cluster)
        with contextlib.suppress(psycopg2.IntegrityError):
            cluster.retry_transaction("INSERT INTO sales VALUES (1, 'second')")
        cluster.retry_transaction("INSERT INTO sales VALUES (9999, 'later')")
        backup_directory = f"{cluster.work_directory}/backup"
        backup = cluster.run_command("backup", "--to", backup_directory, check=False)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            return backup.returncode, target.run_command("restore", "--from", backup_directory, check=False)


@known_issue("backup exited with 0, and restore printed: .*23505")
def test_successful_backup_restores():
    backup_exit_code, restore = back_up_and_restore(is_page_zeroed=True)
    assert backup_exit_code != 0 or restore.returncode == 0, f"backup exited with 0, and restore printed: {restore.stderr[-400:]}"


def test_control_without_damage():
    backup_exit_code, restore = back_up_and_restore(is_page_zeroed=False)
    assert (backup_exit_code, restore.returncode) == (0, 0), restore.stderr
