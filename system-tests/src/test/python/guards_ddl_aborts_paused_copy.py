#!/usr/bin/python3
"""DDL on a partition tree aborts an autocommit COPY whose client pauses for 2 s.

Class: other. Promise: S1.
Trigger: the client of a COPY into events_1 sends nothing, while another creates an index on events_2.
Cause: BatchExecution.end starts the fence timer after each batch of CopyData, and it releases the COPY's lock too.
Control: `dispatcher.fence_idle_timeout_ms` exceeds the pause.
"""

import concurrent.futures

import psycopg

from harness import Cluster, run_reproducer

MAX_PAUSE_SECONDS = 10


def reproduce(launcher, port, is_control):
    settings = {"dispatcher.fence_idle_timeout_ms": 600_000} if is_control else {}
    with Cluster(launcher, port, replicas=1, dispatchers=1, settings=settings) as cluster, \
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
            return False, "the COPY got 40001"
        ddl.result()
        return True, "the COPY and the DDL committed"


run_reproducer(reproduce)
