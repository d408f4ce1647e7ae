#!/usr/bin/python3
"""A wraparound after ALTER SEQUENCE outlives the rollback of their transaction.

Promises: S26 and S1. On one server it changes only the new storage, which the rollback discards.
Trigger: after the values 1 to 10: BEGIN; ALTER SEQUENCE ... MAXVALUE 10 CYCLE; nextval; ROLLBACK. The control omits nextval.
Cause: follow_altered_sequences keeps the shared counter, and CounterTable.drawValues moves it under the uncommitted definition.
"""

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE SEQUENCE numbers")
        connection = cluster.connect()
        execute(connection, "SELECT nextval('numbers') FROM generate_series(1, 10)")
        execute(connection, "BEGIN; ALTER SEQUENCE numbers MAXVALUE 10 CYCLE")
        if not is_control:
            execute(connection, "SELECT nextval('numbers')")
        execute(connection, "ROLLBACK")
        [(number,)] = execute(connection, "SELECT nextval('numbers')")
    return number > 10, f"the value after 1 to 10 is {number}"


run_reproducer(reproduce)
