"""A valid statement whose text is expensive to analyze gets its result, and other clients get no error.

Trigger: a DO block with thousands of nested calls of format or of EXECUTE commands, or an INSERT with thousands of string
literals that end in "ctid = ".
Cause: the agent scans the text on its event loop. DynamicTexts recursed once for each level, and a StackOverflowError halted the
node. Other scans read the whole text again for each candidate, so the replica was silent and counted as failed.
"""

import contextlib

import pytest

from support.nodes import get_process_id
from support.sql import StatementLoop, execute

REPLICA_IDS = ["replica-1", "replica-2"]
INSERTION = "'INSERT INTO notes VALUES (1)'"


def build_nested_format(depth):
    return f"DO $$ BEGIN EXECUTE {'format(' * depth}{INSERTION}{')' * depth}; END $$"


def build_insert(suffix):
    return "INSERT INTO notes VALUES " + ", ".join(f"('note {index} where {suffix} = ')" for index in range(3000))


def build_executions(count):
    return f"DO $$ DECLARE q text := {INSERTION}; BEGIN EXECUTE q; IF false THEN {'EXECUTE q; ' * count} END IF; END $$"


# Each statement, and the number of rows that it inserts.
CASES = {"control_format": (build_nested_format(10), 1), "control_literals": (build_insert("seat"), 3000),
         "nested_format": (build_nested_format(3000), 1), "literals": (build_insert("ctid"), 3000),
         "executions": (build_executions(16_000), 1)}


@pytest.mark.parametrize("name", CASES)
@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_statement_affects_no_other_client(shared_cluster, name):
    sql, row_count = CASES[name]
    shared_cluster.retry_transaction("CREATE TABLE notes (body text)")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(shared_cluster.connect(replica=replica))) for replica in (1, 2)]
        for connection in connections:
            # A silent replica aborts an open transaction, and no retry can hide that.
            execute(connection, "BEGIN")
        loops = [StatementLoop(connection, "SELECT random()") for connection in connections]
        try:
            shared_cluster.execute(sql)
        finally:
            for loop in loops:
                loop.stop()
    assert [error for loop in loops for error in loop.errors[:1]] == []
    assert [node_id for node_id in REPLICA_IDS if not get_process_id(shared_cluster, node_id)] == []
    assert shared_cluster.execute("SELECT count(*) FROM notes") == [(row_count,)]
