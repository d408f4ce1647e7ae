"""A transaction-level advisory lock stays held after its subtransaction has rolled back.

Trigger: pg_advisory_xact_lock in a PL/pgSQL block whose exception is caught. The transaction stays open.
Expected: as on one server, another session gets the lock at once.
Actual: pg_try_advisory_xact_lock returns false.
Cause: the rollback of a PL/pgSQL block is not reported to the dispatcher (lazyrep_call_lock in agent-calls.sql).
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute

# The statements of the holder, and a query that returns true if the lock is free.
CASES = {
    "advisory lock": (
        "DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END $$",
        "SELECT pg_try_advisory_xact_lock(1)"),
}


@known_issue("still held after the rollback")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_locks_outlive_subtransaction(cluster):
    held_locks = []
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
    with contextlib.closing(cluster.connect()) as holder, contextlib.closing(cluster.connect()) as other:
        for name, (holder_sql, probe_sql) in CASES.items():
            execute(holder, f"BEGIN; {holder_sql}")
            if try_execute(other, f"BEGIN; {probe_sql}")[0] != [(True,)]:
                held_locks.append(name)
            execute(other, "ROLLBACK")
            execute(holder, "ROLLBACK")
    assert not held_locks, f"still held after the rollback: {held_locks}"
