#!/usr/bin/python3
"""The last step of the upgrade, `CALL lazyrep_internal.renumber_relations()`, must work for a large schema.

Promises: O32 and S12.
Trigger: more old relations than the lock table holds. The script makes that table small, and creates 10,000 views
  on the server itself, so that their ids are local like those of formats 1 to 3. The control has 500.
Cause: one transaction locks each relation and the placeholder of each old id.
Expected: the call succeeds.
"""

from guards_support import find_error
from harness import Cluster, run_reproducer
from operator_support import execute_on_server

BATCH_SIZE = 500


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings={"postgres.max_connections": 20}) as cluster:
        cluster.wait_for_replica(1)
        for batch in range(1 if is_control else 20):
            views = ";".join(f"CREATE VIEW public.report_{batch}_{index} AS SELECT 1" for index in range(BATCH_SIZE))
            execute_on_server(cluster, "replica-1",
                              f"SET TRANSACTION READ WRITE; SET session_replication_role = replica; {views}; COMMIT")
        error = find_error(cluster.connect_with_retry(), "CALL lazyrep_internal.renumber_relations()")
    return error is None, f"the call ended with {error}"


run_reproducer(reproduce)
