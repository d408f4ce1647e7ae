"""After DROP ROLE directly on an attached server, changes of roles through a dispatcher are refused there.

Trigger: the operator creates a monitoring role on the server, a migration runs, and the operator drops the role.
Expected: CREATE ROLE commits.
Former cause: capture_shared_objects compares with the state after the last global schema change, and attributed each
  missing role to the transaction. The trial of that DROP ROLE failed.
"""

import psycopg2.errors
import pytest

from support.attached_server import attach_server
from support.replicas import execute_on_server
from support.waiting import wait_for_result

CREATE_ROLE = """
    CREATE ROLE exporter IN ROLE pg_monitor; ALTER ROLE exporter SET work_mem = '1MB';
    GRANT CONNECT ON DATABASE lazyrep TO exporter; COMMENT ON ROLE exporter IS 'monitoring'"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_local_drop_role_blocks_role_changes(cluster):
    with attach_server(cluster, {}):
        execute_on_server(cluster, "replica-1", f"SET TRANSACTION READ WRITE; {CREATE_ROLE}; COMMIT")
        cluster.retry_transaction("CREATE ROLE writer")
        wait_for_result(lambda: execute_on_server(cluster, "replica-1", "SELECT 1 FROM pg_roles WHERE rolname = 'writer'"),
                        "the apply of CREATE ROLE")
        execute_on_server(cluster, "replica-1", """
            SET TRANSACTION READ WRITE; REVOKE ALL ON DATABASE lazyrep FROM exporter; DROP ROLE exporter; COMMIT""")
        try:
            cluster.retry_transaction("CREATE ROLE reader")
        except psycopg2.errors.FeatureNotSupported as error:
            pytest.fail(f"CREATE ROLE got 0A000: {error}")
