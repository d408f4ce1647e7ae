"""A dispatcher logs the statements for which a client has waited for log_min_duration_statement, without constants."""

import concurrent.futures
import contextlib
import json
import re

import psycopg
import pytest

from support.cluster import PASSWORD, Cluster
from support.nodes import read_log
from support.sql import execute, execute_all, find_error, find_login_error, try_execute
from support.versions import on_both_versions, select_version
from support.waiting import wait_for_result

SHOW = "SHOW log_min_duration_statement"
LINE = re.compile(r'SlowQueryLog - duration: (?P<duration>[\d.]+) ms pid=\d+ user="(?P<user>\w+)" application=".*" '
                  r'calls=(?P<calls>\d+) sqlstate=(?P<sqlstate>\w+) queryid=[-\d,]+ statement: (?P<text>".*")$', re.M)


def read_entries(cluster):
    return [match.groupdict() | {"text": json.loads(match["text"])} for match in LINE.finditer(read_log(cluster, "dispatcher-1"))]


@on_both_versions
def test_stored_threshold(version):
    with Cluster(dispatchers=1, settings=select_version(version)) as cluster:
        cluster.retry_transaction(f"CREATE ROLE clerk LOGIN PASSWORD '{PASSWORD}'")
        with contextlib.closing(cluster.connect()) as owner:
            assert find_error(owner, "ALTER DATABASE lazyrep SET log_min_duration_statement = 'soon'") == \
                '22023 invalid value for parameter "log_min_duration_statement": "soon"'
            execute_all(owner, "ALTER DATABASE lazyrep SET log_min_duration_statement = '10min'",
                        "ALTER ROLE clerk IN DATABASE lazyrep SET log_min_duration_statement TO 200")
            assert execute(owner, SHOW) == [("-1",)]
            execute(owner, "SELECT pg_sleep(0.3) AS of_old_session")
        assert cluster.execute(SHOW) == [("10min",)]
        cluster.execute("SELECT pg_sleep(0.3) AS of_owner")

        with contextlib.closing(cluster.connect(user="clerk")) as clerk:
            for sql in "SET log_min_duration_statement = -1", "ALTER ROLE clerk SET log_min_duration_statement = -1":
                assert try_execute(clerk, sql)[1] == "42501", sql
            execute(clerk, "SELECT pg_sleep(0.3) AS of_clerk")
        assert "permission denied" in find_login_error(cluster, user="clerk", options="-clog_min_duration_statement=-1")

        [entry] = [entry for entry in read_entries(cluster) if "pg_sleep" in entry["text"]]
        assert (entry["user"], entry["text"]) == ("clerk", "SELECT pg_sleep($1) AS of_clerk")
        assert float(entry["duration"]) >= 300
        assert "duration:" not in read_log(cluster, "replica-1") + read_log(cluster, "replica-2")
        cluster.run_command("verify")
        cluster.execute("ALTER DATABASE lazyrep RESET log_min_duration_statement")
        assert cluster.execute(SHOW) == [("-1",)]


@pytest.mark.cluster(dispatchers=1)
def test_texts_and_waits(cluster):
    with contextlib.closing(cluster.connect_with_retry()) as connection:
        assert try_execute(connection, "SET log_min_duration_statement = 'soon'")[1] == "22023"
        execute(connection, "SET log_min_duration_statement = 0")
        for sql in ("CREATE ROLE clerk /* hunter2 */ PASSWORD 'hunter2'", 'ALTER ROLE clerk PASSWORD "hunter2"',
                    "ALTER ROLE clerk PASSWORD 'hunter2", "DO $$BEGIN ALTER ROLE clerk PASSWORD 'hunter2'; END$$",
                    'SELECT 1 AS "{} %s\n\x1b[2J\\é"', "SET log_min_duration_statement = -1", "SELECT 'not logged'"):
            try_execute(connection, sql)
    assert [(entry["sqlstate"], entry["text"]) for entry in read_entries(cluster)] == [
        ("00000", "CREATE ROLE clerk PASSWORD $1"), ("42601", "ALTER ROLE clerk PASSWORD $1"),
        ("42601", "ALTER ROLE clerk PASSWORD $1"), ("00000", "DO $1"), ("00000", 'SELECT $1 AS "{} %s\n\x1b[2J\\é"'),
        ("00000", "SET log_min_duration_statement = -$1")]

    options = cluster.get_connection_options(options="-clog_min_duration_statement=300ms")
    with contextlib.closing(cluster.connect()) as holder, psycopg.connect(**options, autocommit=True) as waiter, \
            concurrent.futures.ThreadPoolExecutor() as executor:
        execute(holder, "SELECT pg_advisory_lock(1)")
        result = executor.submit(waiter.execute, "SELECT pg_advisory_lock(1), %s", ["hunter2"])
        wait_for_result(lambda: execute(holder, "SELECT FROM pg_stat_activity WHERE wait_event = 'advisory'"), "the waiter")
        execute(holder, "SELECT pg_sleep(0.3), pg_advisory_unlock(1)")
        result.result()
        assert read_entries(cluster)[-1]["text"] == "SELECT pg_advisory_lock($2), $1"

        waiter.execute("SET statement_timeout = 400")
        with pytest.raises(psycopg.errors.QueryCanceled):
            waiter.execute("SELECT 1; SELECT pg_sleep(60)")
        assert read_entries(cluster)[-1]["text"].endswith("SELECT pg_sleep($1)")
    assert "hunter2" not in "".join(read_log(cluster, node) for node in ("dispatcher-1", "replica-1", "replica-2"))
