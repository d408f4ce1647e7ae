"""While an unrelated transaction with DDL is open, ROLLBACK TO does not wake the waiters of the row locks that it releases.

Trigger: a migration of another table, or a DO block with EXECUTE, is open. At READ COMMITTED, a client locks a row inside a
savepoint, a second client waits for that row, and the first rolls back to its savepoint.

Effect: the waiter stays blocked until the first transaction ends, although the row is free. If the first client then needs a
row of the waiter, one of them gets 40P01 for a cycle that does not exist. On one PostgreSQL server, both commit.

Cause: LeaseUsers.grantSavepoint (engine-postgres) gives every run a RunSavepoint while a schema changer is open, also inside
a client's savepoint. After its RELEASE, PostgreSQL makes a waiter wait for the top-level transaction instead of the client's
subtransaction.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.schedules import run_schedule

SCHEMA = "CREATE TABLE seats (id int PRIMARY KEY, holder text); INSERT INTO seats VALUES (1), (2); CREATE TABLE notes (id int)"
STEPS = ["M: BEGIN",
         "M: {statement}",
         "A: BEGIN ISOLATION LEVEL READ COMMITTED",
         "B: BEGIN ISOLATION LEVEL READ COMMITTED",
         "B: UPDATE seats SET holder = 'B' WHERE id = 2",
         "A: SELECT count(*) FROM seats",
         "A: SAVEPOINT first_choice",
         "A: UPDATE seats SET holder = 'A' WHERE id = 1",
         "B: UPDATE seats SET holder = 'B' WHERE id = 1",
         "A: ROLLBACK TO first_choice",
         "A: UPDATE seats SET holder = 'A' WHERE id = 2",
         "B: COMMIT",
         "A: COMMIT",
         "M: ROLLBACK"]


@pytest.fixture(scope="module")
def servers():
    with Cluster(replicas=2, dispatchers=1) as cluster, Source(cluster) as server:
        cluster.retry_transaction(SCHEMA)
        server.execute(SCHEMA)
        yield server, cluster


def list_errors(servers, statement):
    """Returns the failed steps on one server and on the cluster."""
    steps = [step.format(statement=statement) for step in STEPS]
    return [[(outcome.step, outcome.sqlstate) for outcome in run_schedule(server.connect, steps) if outcome.sqlstate]
            for server in servers]


@known_issue(r"assert \[\[\], \[.*40P01")
def test_no_deadlock_beside_unrelated_ddl(servers):
    assert list_errors(servers, "ALTER TABLE notes ADD body text") == [[], []]


def test_control_beside_unrelated_insert(servers):
    assert list_errors(servers, "INSERT INTO notes VALUES (1)") == [[], []]
