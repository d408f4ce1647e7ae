"""An acknowledged upsert into many partitions needs more locks on the applier than on its origin, and stops all replicas.

Trigger: one transaction runs INSERT ... ON CONFLICT DO UPDATE through a partition root, one row for each of more than 512
partitions, which with their indexes exceed PostgreSQL's lock table. No fault and no other client. With default settings that
is about 30,600 relations, such as 3,500 partitions with 8 indexes. The test sets postgres.max_connections = 8, which leaves
about 10,000 entries, only so that it needs fewer relations. One PostgreSQL server commits the transaction, with one lock for
each partition.

Effect: COMMIT succeeds. No replica can apply the version ("out of shared memory"), so every later statement that needs it or
a later version gets 57P03, on any table, and so do logins.

Cause: tuple routing releases the locks of a partition's indexes at the end of the statement. The applier runs one MERGE for
each partition (RowStatements.buildMerge), whose planning locks all indexes of that partition until the commit.
Applier.applyWithinLockTable can only split a batch into writesets, and nothing bounds the locks of one writeset before it is
certified (only a large transaction or DDL has a trial).
"""

import contextlib

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import execute, execute_with_retry, try_execute_all

# Above 512, the applier's cache of prepared statements cannot spare a repeated attempt the planning.
PARTITION_COUNT = 560
INDEX_COUNT = 19
PARTITIONS_PER_STATEMENT = 20
RECOVERY_TIMEOUT_SECONDS = 30


def create_schema(connection):
    columns = [f"value_{index}" for index in range(INDEX_COUNT)]
    execute(connection, f"""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE totals (event_id int PRIMARY KEY, sold int, {", ".join(f"{name} int" for name in columns)})
          PARTITION BY LIST (event_id)""")
    for name in columns:
        execute(connection, f"CREATE INDEX ON totals ({name})")
    for first in range(0, PARTITION_COUNT, PARTITIONS_PER_STATEMENT):
        execute(connection, ";".join(f"CREATE TABLE totals_{event_id} PARTITION OF totals FOR VALUES IN ({event_id})"
                                     for event_id in range(first, first + PARTITIONS_PER_STATEMENT)))
        execute(connection, f"INSERT INTO totals SELECT generate_series({first}, {first + PARTITIONS_PER_STATEMENT - 1}), 0")


def run_upserts(partitions_per_transaction):
    """Increments `sold` in every partition, and then requires that each replica shows a later commit."""
    with Cluster(dispatchers=1, settings={"postgres.max_connections": 8}) as cluster:
        with contextlib.closing(cluster.connect()) as connection:
            create_schema(connection)
        for replica in (1, 2):
            execute_with_retry(cluster, "SELECT sold FROM totals_0", 300, replica=replica)
        # The home could commit in place. It would then be the only replica that continues.
        other_replica = 2 if cluster.get_status()["home"]["replica"] == "replica-1" else 1
        with contextlib.closing(cluster.connect(replica=other_replica)) as connection:
            for start in range(0, PARTITION_COUNT, partitions_per_transaction):
                upserts = [f"""INSERT INTO totals SELECT generate_series({first}, {first + PARTITIONS_PER_STATEMENT - 1}), 1
                               ON CONFLICT (event_id) DO UPDATE SET sold = totals.sold + 1"""
                           for first in range(start, start + partitions_per_transaction, PARTITIONS_PER_STATEMENT)]
                if sql_state := try_execute_all(connection, "BEGIN", *upserts, "COMMIT"):
                    # A refusal before the commit is acceptable.
                    assert sql_state in ("53200", "54000", "0A000")
        execute_with_retry(cluster, "INSERT INTO orders VALUES (1)", RECOVERY_TIMEOUT_SECONDS)
        outcomes = [execute_with_retry(cluster, "SELECT id FROM orders", RECOVERY_TIMEOUT_SECONDS, replica=replica)
                    for replica in (1, 2)]
        details = {node["id"]: node["detail"] for node in cluster.get_status()["nodes"] if node["role"] == "replica"}
        assert outcomes == [([(1,)], None)] * 2, f"reads of another table on both replicas: {outcomes}; {details}"


@known_issue("reads of another table on both replicas")
def test_upsert_of_all_partitions_is_applied():
    run_upserts(PARTITION_COUNT)


def test_control_with_one_transaction_for_each_statement():
    run_upserts(PARTITIONS_PER_STATEMENT)
