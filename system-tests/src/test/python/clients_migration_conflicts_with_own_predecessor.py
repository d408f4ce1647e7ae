#!/usr/bin/python3
"""The only client of a cluster gets 40001 for a "concurrent schema change" that is its own previous migration.

Promise: S1, S4, C1. graphile-worker 0.16 cannot install its schema at READ COMMITTED (migration 18, 4 of 4 runs).
Trigger: a confined schema change commits. The next transaction first writes its history row, and then runs global DDL.
A replay hides the conflict unless a result differs, as that of RETURNING id does.
Cause: the first write does not wait for the apply of the confined change, so the global DDL is certified against it.
The control runs a catalog query between the migrations, which waits for the apply.
"""

import psycopg2

from harness import Cluster, execute, run_reproducer

MIGRATION_COUNT = 20


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port) as cluster:
        cluster.retry_transaction("CREATE TABLE migrations (number int PRIMARY KEY, id serial); CREATE TABLE seats (id int)")
        connection = cluster.connect_with_retry()
        errors = []
        for index in range(MIGRATION_COUNT):
            statements = [f"CREATE VIEW seats_{index} AS SELECT * FROM seats",
                          f"CREATE FUNCTION get_price_{index}() RETURNS int LANGUAGE sql RETURN 1"]
            for offset, statement in enumerate(statements):
                if is_control:
                    execute(connection, "SELECT count(*) FROM pg_class")
                try:
                    execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
                    execute(connection, "INSERT INTO migrations VALUES (%s) RETURNING id", [2 * index + offset])
                    execute(connection, statement)
                    execute(connection, "COMMIT")
                except psycopg2.Error as error:
                    errors.append(f"{error.pgcode} {error.diag.message_primary}")
                    execute(connection, "ROLLBACK")
        return not errors, f"{len(errors)} of {2 * MIGRATION_COUNT} sequential migrations failed: {sorted(set(errors))}"


if __name__ == "__main__":
    run_reproducer(reproduce)
