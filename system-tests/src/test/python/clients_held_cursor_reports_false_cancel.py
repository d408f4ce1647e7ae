#!/usr/bin/python3
"""A WITH HOLD cursor gets 57014, "canceling statement due to user request", although no client has cancelled it.

Class: other. Promise: S1. docs/sql.md gives a transaction that blocks the applier the retryable 40001.
Trigger: another replica adds a column to a table while an autocommit DECLARE WITH HOLD reads it.
Cause: the applier cancels its blocker during the local commit, whose error is not converted.
Control: the same query runs without a cursor.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg2.errors

from harness import Cluster, execute, run_reproducer, wait_until

QUERY = "SELECT id, pg_sleep(5) FROM fans"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=2, dispatchers=1) as cluster, ThreadPoolExecutor() as executor:
        cluster.execute("CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (1)")
        reader, migrator = cluster.connect(replica=1), cluster.connect(replica=2)
        result = executor.submit(execute, reader, QUERY if is_control else f"DECLARE c CURSOR WITH HOLD FOR {QUERY}")
        wait_until(lambda: cluster.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 10)
        execute(migrator, "ALTER TABLE fans ADD COLUMN email text")
        try:
            result.result()
        except psycopg2.errors.QueryCanceled as error:
            return False, f"57014 without a cancel request: {error}"
        except psycopg2.errors.SerializationFailure:
            return True, "the reader got 40001"
    return True, "the reader succeeded"


run_reproducer(reproduce)
