#!/usr/bin/python3
"""A replica returns too few rows of a table without an index, whose file is truncated after a crash.

Class: wrong answer. Promise: G16.
Trigger: as in durability_table_file_truncated_after_crash.py, but the table has no primary key.
Expected: the query gets 40001 or all rows, and replica-1 is rebuilt.
Cause: after a crash, only the entries of a B-tree tell the agent which pages a table must have.
Control: the file keeps its size.
"""

import functools

from durability_support import kill_nodes
from durability_truncated_table_file import reproduce
from harness import run_reproducer

run_reproducer(functools.partial(
    reproduce, end_replica=lambda cluster: kill_nodes(cluster, "replica-1"), id_constraint=""))
