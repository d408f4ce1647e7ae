"""The last step of the upgrade, `CALL lazyrep_internal.renumber_relations()`, must work for a large schema.

Trigger: more old relations than the lock table holds. The test makes that table small, and creates 10,000 views on
  the server itself, so that their ids are local like those of formats 1 to 3.
Cause: one transaction locks each relation and the placeholder of each old id.
Expected: the call succeeds.
"""

import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server
from support.sql import find_error

BATCH_SIZE = 500


@known_issue("the call ended with 53200")
@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 20})
def test_renumbering_exhausts_lock_table(cluster):
    cluster.wait_for_replica(1)
    for batch in range(20):
        views = ";".join(f"CREATE VIEW public.report_{batch}_{index} AS SELECT 1" for index in range(BATCH_SIZE))
        execute_on_server(cluster, "replica-1",
                          f"SET TRANSACTION READ WRITE; SET session_replication_role = replica; {views}; COMMIT")
    error = find_error(cluster.connect_with_retry(), "CALL lazyrep_internal.renumber_relations()")
    assert error is None, f"the call ended with {error}"
