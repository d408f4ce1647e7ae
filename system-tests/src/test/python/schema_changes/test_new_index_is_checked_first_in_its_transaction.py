"""In the transaction that creates it, a unique index precedes the older ones, and a foreign key keeps it.

Trigger: CREATE UNIQUE INDEX or ADD UNIQUE without CONCURRENTLY, and then a duplicate or a new foreign key in the same
  transaction. 23505 names the new index instead of the primary key, and a later DROP INDEX gets 2BP01.
Former cause: committed indexes get ids above 2^30. The provisional id is lower, and indexes are used in id order.
"""

import psycopg2
import pytest

from support.sql import execute


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_new_index_is_checked_first_in_its_transaction(cluster):
    connection = cluster.connect()
    execute(connection, "CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE); INSERT INTO seats VALUES (1, 1)")
    execute(connection, "BEGIN; CREATE UNIQUE INDEX new_index ON seats (code)")
    execute(connection, "SAVEPOINT before_insert")
    try:
        execute(connection, "INSERT INTO seats VALUES (1, 1)")
    except psycopg2.IntegrityError as error:
        violated_name = error.diag.constraint_name
    execute(connection, "ROLLBACK TO before_insert; CREATE TABLE tickets (code int REFERENCES seats (code)); COMMIT")
    [(referenced_name,)] = execute(
        connection, "SELECT conindid::regclass::text FROM pg_constraint WHERE conrelid = 'tickets'::regclass")
    assert (violated_name, referenced_name) == ("seats_pkey", "seats_code_key"), (
        f"23505 names {violated_name}, and the foreign key uses {referenced_name}")
