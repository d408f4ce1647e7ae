"""A replica whose table file is truncated after a clean stop does not return too few rows.

Trigger: the table file of the stopped replica-1 is truncated to one page. replica-2 is intact.
Expected: the query gets 40001 or all rows, and replica-1 is rebuilt.
Former cause: PostgreSQL takes the page count from the file size, and the agent compared no sizes at its start.
"""

from support.damaged_tables import check_truncated_table_file


def stop_replica(cluster):
    cluster.run_command("cluster", "stop-node", "replica-1")


def test_truncated_table_file():
    check_truncated_table_file(stop_replica)
