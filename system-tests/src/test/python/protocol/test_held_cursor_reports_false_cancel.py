"""A WITH HOLD cursor gets 57014, "canceling statement due to user request", although no client has cancelled it.

Trigger: another replica adds a column to a table while an autocommit DECLARE WITH HOLD reads it.
Former cause: the applier cancels its blocker during the local commit, whose error is not converted.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg2.errors
import pytest

from support.sql import execute
from support.waiting import wait_until

QUERY = "SELECT id, pg_sleep(5) FROM fans"


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_held_cursor_reports_false_cancel(cluster):
    with ThreadPoolExecutor() as executor:
        cluster.execute("CREATE TABLE fans (id int PRIMARY KEY); INSERT INTO fans VALUES (1)")
        reader, migrator = cluster.connect(replica=1), cluster.connect(replica=2)
        result = executor.submit(execute, reader, f"DECLARE c CURSOR WITH HOLD FOR {QUERY}")
        wait_until(lambda: cluster.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 10)
        execute(migrator, "ALTER TABLE fans ADD COLUMN email text")
        try:
            result.result()
        except psycopg2.errors.QueryCanceled as error:
            pytest.fail(f"57014 without a cancel request: {error}")
        except psycopg2.errors.SerializationFailure:
            return
