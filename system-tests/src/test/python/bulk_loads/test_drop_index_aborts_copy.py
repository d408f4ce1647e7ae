"""A plain DROP INDEX on one partition must not abort an autocommit COPY into another.

Trigger: DROP INDEX on events_2 during a COPY into events_1.
Cause: the statement names no table, so it leased none and was certified for the whole tree.
"""

import concurrent.futures

import psycopg
import pytest

from support.replicas import execute_on_server
from support.waiting import wait_for_result

DDL_TIMEOUT_SECONDS = 60


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_drop_index_aborts_copy(cluster):
    statement = "DROP INDEX by_region"
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.retry_transaction("""
            CREATE TABLE events (region int) PARTITION BY LIST (region);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
            CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2);
            CREATE INDEX by_region ON events_2 (region)""")
        loader = psycopg.connect(**cluster.get_connection_options(), autocommit=True)
        try:
            with loader.cursor().copy("COPY events_1 FROM STDIN") as copy:
                copy.write("1\n")
                wait_for_result(lambda: execute_on_server(cluster, "replica-1", "SELECT pid FROM pg_stat_progress_copy"),
                                "the start of the COPY")
                ddl = executor.submit(cluster.retry_transaction, statement)
                ddl.result(DDL_TIMEOUT_SECONDS)
        except psycopg.errors.SerializationFailure:
            pytest.fail("the COPY got 40001")
