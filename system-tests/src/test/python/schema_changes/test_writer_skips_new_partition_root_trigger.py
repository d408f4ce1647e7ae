"""A write into a partitioned table must not commit without the trigger or policy that an acknowledged migration has added.

Trigger: a transaction has its snapshot on a replica whose apply lags. DDL that locks the partitioned table and none of its
partitions commits. The transaction then inserts a row.
Former cause: such DDL took only the names of the partitions that it had locked, and so conflicted with no writer.
"""

import concurrent.futures
import contextlib

import pytest

from support.cluster import Cluster
from support.processes import find_applier_pid, pause_process
from support.sql import execute, execute_all, retry_transaction, try_execute_all

SCHEMA = """
    DROP SCHEMA IF EXISTS sale CASCADE;
    CREATE SCHEMA sale;
    CREATE TABLE sale.fans (id int PRIMARY KEY);
    CREATE TABLE sale.ledger (id int PRIMARY KEY, amount int);
    CREATE FUNCTION sale.copy_payments() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO sale.ledger SELECT * FROM new_rows; RETURN NULL; END';
    CREATE TABLE sale.payments (id int PRIMARY KEY, amount int) {partitioning};
    INSERT INTO sale.payments VALUES (1, 10)"""
PARTITIONING = """PARTITION BY RANGE (id);
    CREATE TABLE sale.payments_1 PARTITION OF sale.payments FOR VALUES FROM (0) TO (100)"""
DUAL_WRITE = ("CREATE TRIGGER copy_payments AFTER INSERT ON sale.payments REFERENCING NEW TABLE AS new_rows"
              " FOR EACH STATEMENT EXECUTE FUNCTION sale.copy_payments()",
              "INSERT INTO sale.ledger SELECT * FROM sale.payments ON CONFLICT DO NOTHING")
POLICY = ("ALTER TABLE sale.payments ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"
          " CREATE POLICY small_amounts ON sale.payments USING (true) WITH CHECK (amount < 100)",)
MAX_PAUSE_SECONDS = 5
COMMIT_WAIT_SECONDS = 0.3


@pytest.fixture
def running_cluster():
    with Cluster() as cluster:
        yield cluster


def insert_after_migration(cluster, partitioning, migration):
    """Returns None if the insertion of payment 2 has committed, and otherwise its SQLSTATE."""
    with contextlib.closing(cluster.connect(replica=1)) as migrator, concurrent.futures.ThreadPoolExecutor(1) as executor:
        retry_transaction(migrator, SCHEMA.format(partitioning=partitioning))
        [(home_id,)] = execute(migrator, "SHOW lazyrep.last_replica")
        replica = 2 if home_id == "replica-1" else 1
        applier_pid = find_applier_pid(cluster, replica)
        with contextlib.closing(cluster.connect(replica=replica)) as application:
            retry_transaction(application, "SELECT count(*) FROM sale.payments, sale.ledger")
            execute_all(application, "BEGIN", "SELECT count(*), now() FROM sale.fans")
            with pause_process(applier_pid, MAX_PAUSE_SECONDS):
                execute_all(migrator, *migration)
                insertion = executor.submit(try_execute_all, application, "INSERT INTO sale.payments VALUES (2, 500)", "COMMIT")
                concurrent.futures.wait([insertion], timeout=COMMIT_WAIT_SECONDS)
            return insertion.result()


def check_dual_write(cluster, partitioning):
    sqlstate = insert_after_migration(cluster, partitioning, DUAL_WRITE)
    assert sqlstate in (None, "40001")
    missing_rows = cluster.retry_transaction("TABLE sale.payments EXCEPT TABLE sale.ledger")
    assert missing_rows == [], f"payments without a copy in the ledger: {missing_rows}"


def test_trigger_copies_later_row(running_cluster):
    check_dual_write(running_cluster, PARTITIONING)


def test_policy_rejects_later_row(running_cluster):
    sqlstate = insert_after_migration(running_cluster, PARTITIONING, POLICY)
    assert sqlstate in ("42501", "40001"), f"outcome of the forbidden insertion: {sqlstate or 'committed'}"


def test_control_without_partitions(running_cluster):
    check_dual_write(running_cluster, "")
