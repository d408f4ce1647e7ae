"""The only client of a cluster gets 40001 for a "concurrent schema change" that is its own previous migration.

Trigger: a confined schema change commits. The next transaction first writes its history row, and then runs global DDL.
  A replay hides the conflict unless a result differs, as that of RETURNING id does.
Former cause: the first write does not wait for the apply of the confined change, so the global DDL is certified against
  it.
"""

import psycopg2

from support.sql import execute

MIGRATION_COUNT = 20


def test_migration_conflicts_with_own_predecessor(cluster):
    cluster.retry_transaction("CREATE TABLE migrations (number int PRIMARY KEY, id serial); CREATE TABLE seats (id int)")
    connection = cluster.connect_with_retry()
    errors = []
    for index in range(MIGRATION_COUNT):
        statements = [f"CREATE VIEW seats_{index} AS SELECT * FROM seats",
                      f"CREATE FUNCTION get_price_{index}() RETURNS int LANGUAGE sql RETURN 1"]
        for offset, statement in enumerate(statements):
            try:
                execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
                execute(connection, "INSERT INTO migrations VALUES (%s) RETURNING id", [2 * index + offset])
                execute(connection, statement)
                execute(connection, "COMMIT")
            except psycopg2.Error as error:
                errors.append(f"{error.pgcode} {error.diag.message_primary}")
                execute(connection, "ROLLBACK")
    assert not errors, f"{len(errors)} of {2 * MIGRATION_COUNT} sequential migrations failed: {sorted(set(errors))}"
