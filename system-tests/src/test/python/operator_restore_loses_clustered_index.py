#!/usr/bin/python3
"""The index that CLUSTER ... USING has recorded is missing after a restore or a replay of the log.

Class: other broken promise (lost definition). Promises: O20, B13.
Trigger: CLUSTER seats USING seats_pkey, then `backup` and `restore`. There is no fault. The control records the
  index with ALTER TABLE ... CLUSTER ON.
Expected: a later `CLUSTER seats` works, as in the old cluster.
Actual: it gets 42704, and pg_dump omits CLUSTER ON.
Cause: CLUSTER runs on the serving replicas outside the log, although USING changes pg_index.indisclustered.
"""

import psycopg2

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as source:
        source.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        source.execute("ALTER TABLE seats CLUSTER ON seats_pkey" if is_control else "CLUSTER seats USING seats_pkey")
        source.execute("CLUSTER seats")
        source.execute("INSERT INTO seats VALUES (1)")
        backup_directory = f"{source.work_directory}/backup"
        source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        with Cluster(launcher, port + 200, replicas=1, dispatchers=1) as target:
            target.run_command("restore", "--from", backup_directory, f"--work-directory={target.work_directory}")
            try:
                target.execute("CLUSTER seats")
            except psycopg2.errors.UndefinedObject as error:
                return False, f"CLUSTER seats worked before the backup, and gets 42704 after the restore: {error}"
            return True, "CLUSTER seats works after the restore"


run_reproducer(reproduce)
