"""A replica returns too few rows of a table without an index, whose file is truncated after a crash.

Trigger: as in test_table_file_truncated_after_crash.py, but the table has no primary key.
Expected: the query gets 40001 or all rows, and replica-1 is rebuilt.
Former cause: after a crash, only the entries of a B-tree tell the agent which pages a table must have.
"""

from support.damaged_tables import check_truncated_table_file
from support.nodes import kill_nodes


def test_unindexed_table_truncated_after_crash():
    check_truncated_table_file(lambda cluster: kill_nodes(cluster, "replica-1"), id_constraint="")
