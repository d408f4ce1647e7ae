"""The commands print no control character of a table's name.

Trigger: a role that can create a table gives it a name with a line feed and an escape character, and locks one of its rows.
"""

import contextlib

from support.cluster import Cluster
from support.sql import execute


def read_status_during_lock(table_name):
    with Cluster(replicas=1, dispatchers=1) as cluster, contextlib.closing(cluster.connect()) as connection:
        execute(connection, f'CREATE TABLE "{table_name}" (id int PRIMARY KEY); INSERT INTO "{table_name}" VALUES (1)')
        execute(connection, "BEGIN")
        execute(connection, f'SELECT * FROM "{table_name}" FOR UPDATE')
        for _ in range(10):
            output = cluster.run_command("status").stdout
            if "leases public." in output:
                cluster.run_command("backup", "--to", f"{cluster.work_directory}/backup")
                return output + cluster.run_command("restore", "--list", "--from", f"{cluster.work_directory}/backup").stdout
    raise RuntimeError(f"status shows no lease: {output}")


def check_output(output):
    assert "\x1b" not in output and "\nreplica-9" not in output, f"status prints control characters: {output!r}"


def test_status_escapes_table_name():
    check_output(read_status_during_lock("seats\nreplica-9      down\x1b[31m"))


def test_control_plain_table_name():
    check_output(read_status_during_lock("seats replica-9 down"))
