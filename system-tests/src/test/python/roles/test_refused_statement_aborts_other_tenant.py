"""A statement that gets 42501 still leases another tenant's tables, and aborts that tenant's open transactions.

Trigger: a role that has no privilege at all, not even USAGE on the schema, sends `SELECT ... FOR UPDATE` or a READ COMMITTED
`UPDATE` for another tenant's table. A refused `CREATE TABLE` at READ COMMITTED needs no table name, and leases all tables.

Effect: the statement gets 42501 only after the drain of 2 s. The other tenant's open writer on another replica than the home
gets 40001 if it cannot move, as after `RETURNING clock_timestamp()`. `status` lists the refused statement as the cause of the
lease. One PostgreSQL server answers 42501 at once, and the writer commits.

Cause: BatchPlanner.planStatement (dispatcher) leases the tables of an analysis, of `StatementAnalyzer.analyzeNames`, which
runs as the superuser, or in `planSchemaLock` all tables. Nothing checks the role's privileges before the drain. Only LOCK
TABLE, TRUNCATE and DDL at snapshot isolation are refused before it.
"""

import contextlib

import pytest

from support.cluster import PASSWORD, Cluster
from support.home import find_other_replica, wait_for_lease_release
from support.known_issues import known_issue
from support.sql import begin_on_replica, execute, find_error

SCHEMA = f"""CREATE ROLE visitor LOGIN PASSWORD '{PASSWORD}';
    CREATE SCHEMA tenant;
    CREATE TABLE tenant.seats (id int PRIMARY KEY, holder text);
    INSERT INTO tenant.seats VALUES (1, NULL)"""
REFUSED_STATEMENTS = [
    "SELECT * FROM tenant.seats FOR UPDATE",
    "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE tenant.seats SET holder = 'visitor'",
    "BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE public.notes (id int)",
]


@pytest.fixture(scope="module")
def tenant_cluster():
    with Cluster(dispatchers=1) as cluster:
        cluster.execute(SCHEMA)
        yield cluster


def find_commit_error(cluster, refused_sql):
    """Returns the error of the tenant's COMMIT, which follows the visitor's `refused_sql`."""
    replica_id = f"replica-{find_other_replica(cluster)}"
    wait_for_lease_release(cluster)
    update = "UPDATE tenant.seats SET holder = md5(random()::text) WHERE id = 1 RETURNING clock_timestamp()"
    with contextlib.closing(begin_on_replica(cluster, replica_id, update)) as writer, \
            contextlib.closing(cluster.connect(user="visitor")) as visitor:
        *first_statements, last_statement = refused_sql.split("; ")
        for statement in first_statements:
            execute(visitor, statement)
        refusal = find_error(visitor, last_statement)
        if not (refusal or "").startswith("42501"):
            raise RuntimeError(f"expected 42501 for {last_statement}, got {refusal}")
        return find_error(writer, "COMMIT")


@known_issue("the tenant's COMMIT after a refused statement: 40001")
@pytest.mark.parametrize("refused_sql", REFUSED_STATEMENTS)
def test_refused_statement_aborts_no_writer(tenant_cluster, refused_sql):
    error = find_commit_error(tenant_cluster, refused_sql)
    assert error is None, f"the tenant's COMMIT after a refused statement: {error}"


def test_control_refused_table_lock_aborts_no_writer(tenant_cluster):
    assert find_commit_error(tenant_cluster, "BEGIN; LOCK TABLE tenant.seats") is None
