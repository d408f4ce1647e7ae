"""Concurrent slow migrations of a role that owns no table yet get 40001, although they create different tables.

Trigger: three sessions each create tables in a transaction that lasts over `postgres.slow_ddl_ms`, and commit together.
Cause: each early apply creates the same function of the role in lazyrep_private, and leaves it uncommitted.
Control: the role already owns a table.
"""

import concurrent.futures
import time

from harness import Cluster, execute, run_reproducer
from isolation_support import try_execute

SESSION_COUNT = 3
TABLE_COUNT = 12


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.wait_for_replica(1)
        cluster.wait_for_replica(2)
        if is_control:
            cluster.retry_transaction("CREATE TABLE first_table (id serial PRIMARY KEY)")
        connections = [cluster.connect_with_retry() for _ in range(SESSION_COUNT)]
        for session_index, connection in enumerate(connections):
            for sql in ["BEGIN"] + [f"CREATE TABLE s{session_index}_t{index} (id serial PRIMARY KEY, code text UNIQUE)"
                                    for index in range(TABLE_COUNT)]:
                execute(connection, sql)
        # Exceeds the default of postgres.slow_ddl_ms.
        time.sleep(0.3)
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
            sqlstates = list(executor.map(lambda connection: try_execute(connection, "COMMIT")[1], connections))
        return not any(sqlstates), f"SQLSTATEs of the commits: {sqlstates}"


run_reproducer(reproduce)
