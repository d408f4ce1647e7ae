"""A new session inherits a routine that was compiled against a rolled-back ALTER.

Trigger: a transaction changes a column's type, calls a routine with a %TYPE variable, and rolls back. New sessions then
  store 10 for 10.49.
Cause: the pool retired backends only when a committed schema change was applied.
"""

import contextlib
from decimal import Decimal

import pytest

from support.sql import execute

ALTER = "ALTER TABLE {table} ALTER amount TYPE int"
CASES = {
    "rollback": (ALTER, "ROLLBACK"),
    "savepoint": (f"SAVEPOINT migration; {ALTER}", "ROLLBACK TO migration; COMMIT"),
    "nested": (f"DO $$ BEGIN EXECUTE '{ALTER}'; END $$", "ROLLBACK"),
}


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_routine_compiled_in_uncommitted_schema(cluster):
    amounts = {}
    for name, (ddl, end_command) in CASES.items():
        table = f"payments_{name}"
        cluster.execute(f"""
            CREATE TABLE {table} (id int PRIMARY KEY, amount numeric(10, 2));
            CREATE FUNCTION round_{table}(input numeric) RETURNS numeric LANGUAGE plpgsql AS $$
            DECLARE value {table}.amount%TYPE := input;
            BEGIN RETURN value; END $$""")
        with contextlib.closing(cluster.connect()) as connection:
            call = f"SELECT round_{table}(1)"
            for sql in ("BEGIN", ddl.format(table=table), call, end_command):
                execute(connection, sql)
        # Concurrent transactions borrow every idle backend.
        connections = [cluster.connect() for _ in range(6)]
        for key, connection in enumerate(connections, 1):
            execute(connection, f"BEGIN; INSERT INTO {table} VALUES ({key}, round_{table}(10.49))")
        for connection in connections:
            execute(connection, "COMMIT")
            connection.close()
        amounts[name] = [row[0] for row in cluster.execute(f"SELECT DISTINCT amount FROM {table}")]
    assert all(values == [Decimal("10.49")] for values in amounts.values()), f"stored for 10.49: {amounts}"
