#!/usr/bin/python3
"""At READ COMMITTED, the waiter for a row gets its lock before a holder with DDL has committed.

Promise: S4, S9. Trigger: migration runners that start together and lock a row, as knex does. The waiter reads the old
history, and runs the migration again. Then the waiter or the holder gets 40001 without a fault. Nothing commits twice.
Cause: TransactionFinisher.submitChanges rolls the holder back before the trial and the certification.
The control runs no DDL.
"""

import concurrent.futures
import time

import psycopg2

from harness import Cluster, execute, run_reproducer

ROUND_COUNT = 5


def run_migration(connection, version, has_ddl, on_locked=lambda: None):
    """Returns "applied", "skipped" or the SQLSTATE."""
    try:
        execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
        execute(connection, "SELECT 1 FROM migration_lock WHERE id = 1 FOR UPDATE")
        on_locked()
        is_pending = not execute(connection, "SELECT 1 FROM migrations WHERE version = %s", [version])
        if is_pending:
            if has_ddl:
                execute(connection, f"CREATE TABLE seats_{version} (id int PRIMARY KEY)")
            execute(connection, "INSERT INTO migrations VALUES (%s)", [version])
        execute(connection, "COMMIT")
        return "applied" if is_pending else "skipped"
    except psycopg2.Error as error:
        execute(connection, "ROLLBACK")
        return error.pgcode


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.retry_transaction(
            "CREATE TABLE migration_lock (id int PRIMARY KEY); CREATE TABLE migrations (version int PRIMARY KEY)")
        cluster.retry_transaction("INSERT INTO migration_lock VALUES (1)")
        holder, waiter = cluster.connect_with_retry(), cluster.connect_with_retry(dispatcher=2)
        outcomes = []
        for version in range(ROUND_COUNT):
            futures = []

            def start_waiter():
                futures.append(executor.submit(run_migration, waiter, version, not is_control))
                time.sleep(0.5)

            holder_outcome = run_migration(holder, version, not is_control, start_waiter)
            outcomes.append((holder_outcome, *(future.result() for future in futures)))
        return set(outcomes) == {("applied", "skipped")}, f"outcomes of holder and waiter: {outcomes}"


if __name__ == "__main__":
    run_reproducer(reproduce)
