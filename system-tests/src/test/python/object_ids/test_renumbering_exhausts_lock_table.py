"""The upgrade and `CALL lazyrep_internal.renumber_relations()` must renumber a large schema.

Trigger: more old relations than the lock table holds. The test makes that table small, and creates 10,000 views on
  the server itself, so that their ids are local like those of formats 1 to 3.
Former cause: one transaction locks each relation and the placeholder of each old id.
Expected: a start renumbers all views, and the call succeeds.
"""

import pytest

from support.replicas import execute_on_server
from support.sql import find_error

BATCH_SIZE = 500
COUNT_LOCAL_IDS_SQL = "SELECT count(*) FROM pg_class WHERE relname ~ '^report_' AND oid < 1 << 29"

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1, settings={"postgres.max_connections": 20})


def create_old_views(cluster):
    cluster.wait_for_replica(1)
    for batch in range(20):
        views = ";".join(f"CREATE VIEW public.report_{batch}_{index} AS SELECT 1" for index in range(BATCH_SIZE))
        execute_on_server(cluster, "replica-1",
                          f"SET TRANSACTION READ WRITE; SET session_replication_role = replica; {views}; COMMIT")


def test_start_renumbers_large_schema(cluster):
    create_old_views(cluster)
    cluster.run_command("cluster", "stop-node", "replica-1")
    cluster.run_command("cluster", "up")
    assert cluster.retry_transaction(COUNT_LOCAL_IDS_SQL) == [(0,)]
    assert cluster.retry_transaction("SELECT pg_get_viewdef('report_19_0') ~ 'SELECT 1'") == [(True,)]


def test_renumbering_exhausts_lock_table(cluster):
    cluster.retry_transaction("CREATE TABLE after_upgrade ()")
    create_old_views(cluster)
    error = find_error(cluster.connect_with_retry(), "CALL lazyrep_internal.renumber_relations()")
    assert error is None, f"the call ended with {error}"
    assert cluster.retry_transaction(COUNT_LOCAL_IDS_SQL) == [(9500,)]
