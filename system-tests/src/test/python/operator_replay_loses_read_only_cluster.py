#!/usr/bin/python3
"""The log lacks the index that CLUSTER ... USING records in a read-only transaction.

Class: other broken promise (lost definition). Promises: O20, B13.
Trigger: CLUSTER seats USING seats_pkey in a read-only transaction, while replica-2 is stopped. That replica then
  replays the log, as `restore` does. The control uses a read-write transaction.
Expected: the statement is refused, or both replicas have the same pg_index.indisclustered.
Actual: only replica-1 has it.
Cause: the hidden DDL of ClusteredIndex ignores read_only_sql_transaction and insufficient_privilege.
"""

import psycopg2

from harness import Cluster, run_reproducer

QUERY = "SELECT indisclustered FROM pg_index WHERE indrelid = 'seats'::regclass"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.run_command("cluster", "stop-node", "replica-2")
        try:
            cluster.execute(f"BEGIN READ {'WRITE' if is_control else 'ONLY'}; CLUSTER seats USING seats_pkey; COMMIT")
        except (psycopg2.errors.ReadOnlySqlTransaction, psycopg2.NotSupportedError) as error:
            return not is_control, f"CLUSTER was refused: {error}"
        cluster.run_command("cluster", "up")
        states = [cluster.execute(QUERY, replica=replica)[0][0] for replica in (1, 2)]
        return states == [True, True], f"indisclustered by replica is {states}, expected [True, True]"


run_reproducer(reproduce)
