#!/usr/bin/python3
"""A transaction that writes a temporary table and runs CLUSTER ... USING cannot commit.

Class: other (a refusal of a transaction that PostgreSQL commits). Promise: CLUSTER works inside a transaction.
Trigger: a batch job loads through a temporary table, and clusters its target on the index that is already recorded.
  There is no fault. The control omits USING.
Expected: it commits, because no definition changes.
Actual: COMMIT gets 0A000.
Cause: ClusteredIndex always adds a hidden ALTER TABLE, also if pg_index.indisclustered is already true.
"""

import psycopg2

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); ALTER TABLE seats CLUSTER ON seats_pkey")
        try:
            cluster.execute(f"""BEGIN; CREATE TEMP TABLE staging (id int); INSERT INTO staging VALUES (1);
                                INSERT INTO seats SELECT id FROM staging;
                                CLUSTER seats {'' if is_control else 'USING seats_pkey'}; COMMIT""")
        except psycopg2.errors.FeatureNotSupported as error:
            return False, f"the transaction with CLUSTER got 0A000: {error.diag.message_primary}"
        return True, "the transaction committed"


run_reproducer(reproduce)
