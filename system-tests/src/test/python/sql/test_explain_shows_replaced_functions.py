"""EXPLAIN shows the lazyrep_* functions that replace built-in ones.

Trigger: EXPLAIN VERBOSE of current_setting, set_config and pg_backend_pid.
Cause: the planner inlines the SQL bodies of the replaced functions.
"""

import re

import pytest

from support.known_issues import known_issue


@known_issue(r"internal names in the plan: \['lazyrep_")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_explain_shows_replaced_functions(cluster):
    calls = "current_setting('work_mem'), set_config('app.tag', 'a', true), pg_backend_pid()"
    plan = cluster.retry_transaction(f"EXPLAIN VERBOSE SELECT {calls}")
    names = re.findall(r"lazyrep_\w+", str(plan))
    assert not names, f"internal names in the plan: {names}"
