"""Confined DDL and concurrent index commands abort READ COMMITTED transactions on other tables.

Trigger: no fault. Buyers at READ COMMITTED insert an order with RETURNING id, run plain queries, and update a row of
  their own. Another session runs DDL on a table that no buyer touches: first CREATE and DROP INDEX CONCURRENTLY, then
  COMMENT and ALTER TABLE.
Expected: no buyer gets an error.
"""

import collections
import concurrent.futures
import itertools
import time

import psycopg2

from support.sql import execute

BUYER_COUNT = 8
PHASE_SECONDS = 25
PHASES = {
    "concurrent index": ["CREATE INDEX CONCURRENTLY venues_name ON venues (name)",
                         "DROP INDEX CONCURRENTLY venues_name"],
    "confined DDL": ["COMMENT ON TABLE venues IS 'halls'", "ALTER TABLE venues ALTER name SET DEFAULT ''"]}


def run_buyer(connection, show_id, deadline):
    outcomes = collections.Counter()
    while time.monotonic() < deadline:
        try:
            execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED")
            execute(connection, "INSERT INTO orders (show_id) VALUES (%s) RETURNING id", [show_id])
            for _ in range(3):
                execute(connection, "SELECT sum(sold) FROM shows")
            execute(connection, "UPDATE shows SET sold = sold + 1 WHERE id = %s", [show_id])
            execute(connection, "COMMIT")
            outcomes["committed"] += 1
        except psycopg2.errors.SerializationFailure as error:
            outcomes[error.diag.message_primary] += 1
            execute(connection, "ROLLBACK")
    return outcomes


def test_unrelated_ddl_aborts_read_committed(cluster):
    with concurrent.futures.ThreadPoolExecutor(BUYER_COUNT) as executor:
        migration = cluster.connect(2)
        execute(migration, f"""
            CREATE TABLE shows (id int PRIMARY KEY, sold int);
            INSERT INTO shows SELECT id, 0 FROM generate_series(0, {BUYER_COUNT}) id;
            CREATE TABLE orders (id serial PRIMARY KEY, show_id int);
            CREATE TABLE venues (id serial PRIMARY KEY, name text)""")
        results, has_passed = {}, True
        for name, statements in PHASES.items():
            deadline = time.monotonic() + PHASE_SECONDS
            futures = [executor.submit(run_buyer, cluster.connect(1), index, deadline)
                       for index in range(BUYER_COUNT)]
            statement_count = 0
            for sql in itertools.cycle(statements):
                time.sleep(0.05)
                if time.monotonic() > deadline:
                    break
                execute(migration, sql)
                statement_count += 1
            outcomes = sum((future.result(60) for future in futures), collections.Counter())
            has_passed &= set(outcomes) == {"committed"}
            results[f"{name} ({statement_count} statements)"] = dict(outcomes)
        assert has_passed, f"outcomes of the buyers: {results}"
