"""A migration's COMMIT gets 0A000 if a VACUUM FULL or CLUSTER waits for its table lock.

Trigger: a transaction alters a table, at either isolation level, and another session's VACUUM FULL or CLUSTER waits for it.
An autocommit ALTER TABLE fails too. It is a race that about half of the attempts lose.

Effect: COMMIT fails with "repeating the schema change gives another schema", which is not retryable and whose hint blames the
statement. One PostgreSQL server commits.

Cause (inferred): the origin rolls the transaction back before its trial, so the waiting command runs and replaces the table's
pg_class row. The trial (apply/Applier.beginSteps) runs at REPEATABLE READ and can have taken its snapshot already. It then
sees the old row beside its own, and Applier.compareSchemas finds another hash. Only a client's DDL has a check for that
(check_relation_versions).
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster
from support.home import find_home
from support.imports import Source
from support.known_issues import known_issue
from support.sql import execute_all, find_error

ATTEMPT_COUNT = 12
SCHEMA = """DROP TABLE IF EXISTS seats;
    CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1); ALTER TABLE seats CLUSTER ON seats_pkey"""


@pytest.fixture(scope="module")
def servers():
    with Cluster(replicas=2, dispatchers=1) as cluster, Source(cluster) as plain_server:
        yield cluster, plain_server


def list_commit_errors(server, maintenance_sql, **connection_options):
    """Omits 40001, after which a client retries."""
    errors = []
    for _ in range(ATTEMPT_COUNT):
        server.execute(SCHEMA)
        with contextlib.closing(server.connect()) as migration, ThreadPoolExecutor() as executor, \
                contextlib.closing(server.connect(**connection_options)) as maintenance:
            execute_all(migration, "BEGIN", "ALTER TABLE seats ADD price int")
            executor.submit(find_error, maintenance, maintenance_sql)
            time.sleep(0.3)
            errors.append(find_error(migration, "COMMIT"))
    return [error for error in errors if error and not error.startswith("40001")]


@known_issue(r"\d+ of 12: (0A000|P0003)", race="the waiting command must end after the trial has its snapshot")
@pytest.mark.parametrize("maintenance_sql", ["VACUUM FULL seats", "CLUSTER seats"])
def test_migration_commits(servers, maintenance_sql):
    errors = list_commit_errors(servers[0], maintenance_sql, replica=find_home(servers[0]))
    assert not errors, f"{len(errors)} of {ATTEMPT_COUNT}: {errors[0]}"


def test_control_with_plain_vacuum(servers):
    assert not list_commit_errors(servers[0], "VACUUM seats", replica=find_home(servers[0]))


def test_control_on_one_server(servers):
    assert not list_commit_errors(servers[1], "VACUUM FULL seats")
