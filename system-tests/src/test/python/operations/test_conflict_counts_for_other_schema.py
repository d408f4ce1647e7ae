"""`lazyrep.conflicts` counts a conflict for an equally named table of another schema.

Trigger: the certifiers report a conflict in north.seats. A replica then reports one in south.seats, whose statement
  does not name the schema.
Expected: one conflict counts for north.seats.
Cause: ClusterTraffic.mergeUnqualifiedNames and VersionVector.qualifyName guess the schema.
"""

import psycopg2.errors
import pytest

from support.known_issues import known_issue
from support.sql import execute
from support.waiting import wait_until


def require_conflict(connection, sql):
    try:
        execute(connection, sql)
    except psycopg2.errors.SerializationFailure:
        execute(connection, "ROLLBACK")
    else:
        raise RuntimeError(f"no conflict in: {sql}")


@known_issue(r"the conflicts are \{'north.seats': 2\}")
@pytest.mark.cluster(dispatchers=1)
def test_conflict_counts_for_other_schema(cluster):
    for schema in ("north", "south"):
        cluster.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.seats (id int PRIMARY KEY, holder int)")
    cluster.execute("INSERT INTO south.seats VALUES (1, 0)")
    winner, loser = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(loser, "BEGIN; INSERT INTO north.seats VALUES (1, 1)")
    execute(winner, "INSERT INTO north.seats VALUES (1, 2)")
    require_conflict(loser, "COMMIT")

    execute(loser, "SET search_path = south")
    execute(loser, "BEGIN; SELECT * FROM seats")
    execute(winner, "UPDATE south.seats SET holder = 2")
    cluster.execute("SELECT count(*), now() FROM south.seats", replica=2)
    require_conflict(loser, "UPDATE seats SET holder = 1; COMMIT")

    def get_counts():
        return dict(execute(winner, "SELECT table_name, conflicts FROM lazyrep.conflicts"))

    if not wait_until(lambda: sum(get_counts().values()) == 2, 60):
        raise RuntimeError(f"expected two conflicts, but got {get_counts()}")
    counts = get_counts()
    assert counts.get("north.seats") == 1, f"the conflicts are {counts}"
