#!/usr/bin/python3
"""Wrong answer (S3, S1): SHOW TRANSACTION ISOLATION LEVEL reports repeatable read in a READ COMMITTED session.

Trigger: the statement has run quickly 8 times on the replica, outside a transaction block.
Expected: read committed. A client that saves and restores the reported level otherwise loses READ COMMITTED.
Actual: repeatable read. current_setting('transaction_isolation') behaves alike.
Cause: a short plain read joins a ReadGroup. ReadGroup.writeMembers runs at REPEATABLE READ, and ignores the isolation
level and the access mode of its members.
The control runs each SHOW in an interactive transaction, which joins no group.
"""

import collections

from harness import Cluster, execute, run_reproducer

QUERY_COUNT = 1000


def reproduce(launcher, port, is_control):
    level_counts = collections.Counter()
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect()
        execute(connection, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED")
        for _ in range(QUERY_COUNT):
            if is_control:
                execute(connection, "BEGIN")
            [(level,)] = execute(connection, "SHOW TRANSACTION ISOLATION LEVEL")
            level_counts[level] += 1
            if is_control:
                execute(connection, "COMMIT")
    return set(level_counts) == {"read committed"}, f"SHOW returned {dict(level_counts)}, expected only read committed"


run_reproducer(reproduce)
