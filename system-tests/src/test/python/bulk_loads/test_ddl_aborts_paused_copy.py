"""DDL on one partition must neither wait for a paused COPY into another, nor abort it.

Trigger: the client of a COPY into events_1 sends nothing, while another creates an index on events_2.
Cause: DDL was certified for the whole tree.
"""

import concurrent.futures

import psycopg
import pytest

from support.cluster import Cluster

DDL_TIMEOUT_SECONDS = 60


def test_ddl_aborts_paused_copy():
    with Cluster(replicas=1, dispatchers=1) as cluster, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.retry_transaction("""
            CREATE TABLE events (region int) PARTITION BY LIST (region);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
            CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)""")
        loader = psycopg.connect(**cluster.get_connection_options(), autocommit=True)
        try:
            with loader.cursor().copy("COPY events_1 FROM STDIN") as copy:
                copy.write("1\n")
                ddl = executor.submit(cluster.retry_transaction, "CREATE INDEX ON events_2 (region)")
                ddl.result(DDL_TIMEOUT_SECONDS)
        except psycopg.errors.SerializationFailure:
            pytest.fail("the COPY got 40001")
