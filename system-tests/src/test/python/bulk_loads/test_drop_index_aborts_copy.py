"""A plain DROP INDEX on one partition aborts an autocommit COPY into another.

Trigger: DROP INDEX on events_2 during a COPY into events_1, whose lock does not expire.
Cause: the statement names no table, so it does not wait for the COPY's lock.
"""

import concurrent.futures

import psycopg
import pytest

from support.known_issues import known_issue
from support.replicas import execute_on_server
from support.waiting import wait_for_result

# It ends the COPY if the DDL waits for it.
DDL_TIMEOUT_SECONDS = 20


@known_issue("the COPY got 40001", race="the DDL may not start before its timeout")
@pytest.mark.cluster(replicas=1, dispatchers=1, settings={"dispatcher.fence_idle_timeout_ms": 600_000})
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
                concurrent.futures.wait([ddl], timeout=DDL_TIMEOUT_SECONDS)
        except psycopg.errors.SerializationFailure:
            pytest.fail("the COPY got 40001")
        ddl.result()
