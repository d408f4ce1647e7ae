#!/usr/bin/python3
"""SET TRANSACTION DEFERRABLE leaves transaction_deferrable off.

Trigger: that statement, here after SET LOCAL. The control sets NOT DEFERRABLE.
Expected: the setting is on, as on one server.
Cause: the replica would answer 25001 by then, so the dispatcher does not forward the mode.
"""

from harness import Cluster, call_with_retry, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect_with_retry()

        def set_and_read_mode():
            execute(connection, "ROLLBACK")
            execute(connection, "BEGIN")
            execute(connection, "SET LOCAL work_mem = '8MB'")
            execute(connection, f"SET TRANSACTION {'NOT' if is_control else ''} DEFERRABLE")
            return execute(connection, "SELECT current_setting('transaction_deferrable')")

        [(mode,)] = call_with_retry(set_and_read_mode)
    return mode == ("off" if is_control else "on"), f"transaction_deferrable is {mode}"


run_reproducer(reproduce)
