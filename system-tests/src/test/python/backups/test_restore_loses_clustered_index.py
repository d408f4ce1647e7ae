"""The index that CLUSTER ... USING has recorded is missing after a restore or a replay of the log.

Trigger: CLUSTER seats USING seats_pkey, then `backup` and `restore`. There is no fault. CLUSTER ON.
Expected: a later `CLUSTER seats` works, as in the old cluster.
Former cause: CLUSTER runs on the serving replicas outside the log, although USING changes pg_index.indisclustered.
"""

import psycopg2
import pytest

from support.cluster import Cluster


def test_restore_loses_clustered_index():
    with Cluster(replicas=1, dispatchers=1) as source:
        source.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        source.execute("CLUSTER seats USING seats_pkey")
        source.execute("CLUSTER seats")
        source.execute("INSERT INTO seats VALUES (1)")
        backup_directory = f"{source.work_directory}/backup"
        source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            target.run_command("restore", "--from", backup_directory, f"--work-directory={target.work_directory}")
            try:
                target.execute("CLUSTER seats")
            except psycopg2.errors.UndefinedObject as error:
                pytest.fail(f"CLUSTER seats worked before the backup, and gets 42704 after the restore: {error}")
