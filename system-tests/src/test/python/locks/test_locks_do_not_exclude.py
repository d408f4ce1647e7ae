"""Two clients are told that they hold conflicting locks.

Triggers: on the embedded engine, two transactions on different replicas run FOR UPDATE NOWAIT on one row. On PostgreSQL, a
READ ONLY transaction away from the home reads a table on which another has LOCK TABLE.

Effect: both statements return at once. One PostgreSQL server gives 55P03.

Cause: the embedded engine's row locks lease no table and are only certified, and a read-only transaction ignores leases.
"""

from support.cluster import Cluster
from support.home import find_home, find_other_replica
from support.known_issues import known_issue
from support.sql import execute, try_execute

SCHEMA = "CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats VALUES (1, NULL)"


def lock_row_twice(engine):
    with Cluster(engine=engine, replicas=2, dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        holder, rival = cluster.connect(replica=1), cluster.connect(replica=2)
        execute(holder, "BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT")
        return try_execute(rival, "BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE NOWAIT")[1]


def read_locked_table(find_replica):
    with Cluster(replicas=2, dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        holder, reader = cluster.connect(), cluster.connect(replica=find_replica(cluster))
        execute(reader, "SET lock_timeout = 500")
        execute(holder, "BEGIN; LOCK TABLE seats")
        return try_execute(reader, "BEGIN READ ONLY; SELECT id, random() FROM seats")[1]


@known_issue("assert None == '55P03'")
def test_embedded_row_lock_excludes_rival():
    assert lock_row_twice("embedded") == "55P03"


@known_issue("assert None == '55P03'")
def test_table_lock_excludes_reader_away_from_home():
    assert read_locked_table(find_other_replica) == "55P03"


def test_control_on_postgres_at_home():
    assert [lock_row_twice("postgres"), read_locked_table(find_home)] == ["55P03", "55P03"]
