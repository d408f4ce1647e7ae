#!/usr/bin/python3
"""A replica whose table file is truncated after a crash does not return too few rows.

Class: wrong answer. Promise: G16.
Trigger: as in durability_truncated_table_file.py, but replica-1 is killed after a checkpoint.
Expected: the query gets 40001 or all rows, and replica-1 is rebuilt.
Cause: the agent knew the sizes of the files only after a clean shutdown.
Control: the file keeps its size.
"""

import functools

from durability_support import kill_nodes
from durability_truncated_table_file import reproduce
from harness import run_reproducer


def kill_replica(cluster):
    kill_nodes(cluster, "replica-1")


run_reproducer(functools.partial(reproduce, end_replica=kill_replica))
