"""`restore` fails for a cluster with a default collation that has no base backup yet.

Trigger: a cluster with `postgres.collation = "icu:en-US"` is backed up before its first base backup, which by default
  follows 1 GB of log, and is restored into a cluster without that setting. There is no fault.
Expected: the restored database has the rows and the collation of its source.
Former cause: `BackupDirectory.Manifest` (cli, transfer/BackupDirectory.java) does not store the locale, so without an
  image `BackupRestorer.restoreBackup` creates the staging database with the new cluster's.
"""

import pytest

from support.cluster import Cluster

SETTINGS = {"postgres.collation": "icu:en-US"}
QUERY = "SELECT name FROM artists ORDER BY name"


def test_restore_ignores_collation():
    with Cluster(replicas=1, dispatchers=1, settings=SETTINGS) as source:
        source.execute("CREATE TABLE artists (name text PRIMARY KEY); INSERT INTO artists VALUES ('a-ha'), ('Blur')")
        expected_rows = source.execute(QUERY)
        backup_directory = f"{source.work_directory}/backup"
        source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1,
                     settings=None) as target:
            result = target.run_command("restore", "--from", backup_directory,
                                        f"--work-directory={target.work_directory}", check=False)
            if result.returncode != 0:
                pytest.fail(f"restore exited with {result.returncode}: {result.stderr[-400:]}")
            actual_rows = target.execute(QUERY)
    assert actual_rows == expected_rows, f"restored {actual_rows}, expected {expected_rows}"
