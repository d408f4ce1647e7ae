"""`restore` replays a log with a duplicate that 0.2.0 has accepted under an invalid partial unique index.

Trigger: the index is invalid on the only replica, as after an exhausted disk quota in 0.2.0, and a duplicate commits.

Former cause: such a duplicate stops a replica, because it shows damage. It stopped the engine of a restore too.
"""

import psycopg2
import pytest

from support.cluster import Cluster
from support.replicas import execute_on_server
from support.waiting import wait_for_result

INVALIDATE = """SET TRANSACTION READ WRITE;
    UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = 'public.one_hold'::regclass;
    SELECT lazyrep_internal.invalidate_table('public.holds'::regclass); COMMIT"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_restore_stores_duplicate_and_reports_index(cluster):
    cluster.retry_transaction("""CREATE TABLE holds (id int PRIMARY KEY, seat int, is_active boolean DEFAULT true);
        CREATE UNIQUE INDEX one_hold ON holds (seat) WHERE is_active; INSERT INTO holds VALUES (1, 7)""")
    cluster.retry_transaction("SELECT random() FROM holds")
    execute_on_server(cluster, "replica-1", INVALIDATE)
    cluster.retry_transaction("INSERT INTO holds VALUES (2, 7)")
    backup_directory = f"{cluster.work_directory}/backup"
    cluster.run_command("backup", "--to", backup_directory)
    with Cluster(replicas=1, dispatchers=1) as restored:
        restored.run_command("restore", "--from", backup_directory)
        assert restored.retry_transaction("SELECT id FROM holds ORDER BY id") == [(1,), (2,)]
        wait_for_result(lambda: "invalid indexes: public.one_hold" in restored.run_command("status").stdout, "the index's report")
        with pytest.raises(psycopg2.errors.FeatureNotSupported):
            restored.retry_transaction("INSERT INTO holds VALUES (3, 7)")
