"""ALTER ROLE ... SET log_min_duration_statement FROM CURRENT fails.

Only the dispatcher holds the session's value, so the replica has none to store.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute


@known_issue(r"SQLSTATE of FROM CURRENT: 42704")
@pytest.mark.cluster(dispatchers=1)
def test_stores_threshold_of_session(cluster):
    with contextlib.closing(cluster.connect()) as owner:
        execute(owner, "SET log_min_duration_statement = '10min'")
        sqlstate = try_execute(owner, "ALTER ROLE lazyrep SET log_min_duration_statement FROM CURRENT")[1]
    assert sqlstate is None, f"SQLSTATE of FROM CURRENT: {sqlstate}"
    assert cluster.execute("SHOW log_min_duration_statement") == [("10min",)]
