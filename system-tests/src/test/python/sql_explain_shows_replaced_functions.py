#!/usr/bin/python3
"""EXPLAIN shows the lazyrep_* functions that replace built-in ones.

Class: other. Promise: S1.
Trigger: EXPLAIN VERBOSE of current_setting, set_config and pg_backend_pid. The control calls functions that are not replaced.
Cause: the planner inlines the SQL bodies of the replaced functions.
"""

import re

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    calls = "random(), pg_client_encoding()" if is_control else \
        "current_setting('work_mem'), set_config('app.tag', 'a', true), pg_backend_pid()"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        plan = cluster.retry_transaction(f"EXPLAIN VERBOSE SELECT {calls}")
    names = re.findall(r"lazyrep_\w+", str(plan))
    return not names, f"internal names in the plan: {names}"


run_reproducer(reproduce)
