"""A transaction that writes a temporary table and runs CLUSTER ... USING cannot commit.

Promise: CLUSTER works inside a transaction.
Trigger: a batch job loads through a temporary table, and clusters its target on the index that is already recorded.
  There is no fault.
Expected: it commits, because no definition changes.
Former cause: ClusteredIndex always adds a hidden ALTER TABLE, also if pg_index.indisclustered is already true.
"""

import psycopg2
import pytest


@pytest.mark.cluster(dispatchers=1)
def test_cluster_with_temporary_table_fails(shared_cluster):
    shared_cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); ALTER TABLE seats CLUSTER ON seats_pkey")
    try:
        shared_cluster.execute("""BEGIN; CREATE TEMP TABLE staging (id int); INSERT INTO staging VALUES (1);
                            INSERT INTO seats SELECT id FROM staging;
                            CLUSTER seats USING seats_pkey; COMMIT""")
    except psycopg2.errors.FeatureNotSupported as error:
        pytest.fail(f"the transaction with CLUSTER got 0A000: {error.diag.message_primary}")
