"""After CREATE UNIQUE INDEX CONCURRENTLY, a duplicate row violates that index instead of the primary key.

Trigger: a unique index is built or rebuilt concurrently, and a row violates it and an older index. A new foreign key
  also binds to the newer index, which then cannot be dropped.
Former cause: PostgreSQL uses a table's indexes in the order of their ids. Ordinary indexes now have ids above 2^30, and
  concurrently built ones keep a low id from the server's counter.
"""

import psycopg2
import pytest


def find_violated_constraint(cluster, statement):
    try:
        cluster.retry_transaction(statement)
    except psycopg2.errors.UniqueViolation as error:
        return error.diag.constraint_name


@pytest.mark.cluster(dispatchers=1)
def test_concurrent_index_is_checked_first(cluster):
    option = "CONCURRENTLY"
    for statement in [
            "CREATE TABLE users (id int PRIMARY KEY, email text); INSERT INTO users VALUES (1, 'a')",
            f"CREATE UNIQUE INDEX {option} users_email ON users (email)",
            "CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE); INSERT INTO accounts VALUES (1, 'a')",
            f"REINDEX INDEX {option} accounts_email_key",
            "CREATE TABLE events (id int PRIMARY KEY)",
            f"CREATE UNIQUE INDEX {option} events_covering ON events (id)",
            "CREATE TABLE seats (event_id int REFERENCES events (id))"]:
        cluster.retry_transaction(statement)
    names = [find_violated_constraint(cluster, f"INSERT INTO {table} VALUES (1, 'a')") for table in ("users", "accounts")]
    names += cluster.retry_transaction(
        "SELECT conindid::regclass::text FROM pg_constraint WHERE conname = 'seats_event_id_fkey'")[0]
    expected_names = ["users_pkey", "accounts_pkey", "events_pkey"]
    assert names == expected_names, f"indexes: {names}; expected: {expected_names}"
