"""DDL on a partition tree aborts an autocommit COPY whose client pauses for 2 s.

Trigger: the client of a COPY into events_1 sends nothing, while another creates an index on events_2.
Cause: BatchExecution.end starts the fence timer after each batch of CopyData, and it releases the COPY's lock too.
"""

import concurrent.futures

import psycopg
import pytest

from support.cluster import Cluster
from support.known_issues import known_issue

MAX_PAUSE_SECONDS = 10


@known_issue("the COPY got 40001", race="the DDL may not start within the pause")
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
                concurrent.futures.wait([ddl], timeout=MAX_PAUSE_SECONDS)
        except psycopg.errors.SerializationFailure:
            pytest.fail("the COPY got 40001")
        ddl.result()
