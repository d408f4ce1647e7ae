"""A replica whose table file is truncated after a crash does not return too few rows.

Trigger: as in test_truncated_table_file.py, but replica-1 is killed after a checkpoint.
Expected: the query gets 40001 or all rows, and replica-1 is rebuilt.
Former cause: the agent knew the sizes of the files only after a clean shutdown.
"""

from support.damaged_tables import check_truncated_table_file
from support.nodes import kill_nodes


def kill_replica(cluster):
    kill_nodes(cluster, "replica-1")


def test_table_file_truncated_after_crash():
    check_truncated_table_file(kill_replica)
