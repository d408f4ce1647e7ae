"""A replica whose primary key the fallback has invalidated silently skips every UPDATE of that table.

Trigger: ADD PRIMARY KEY after the deletion of a row whose key is too long for the index. A transaction on replica-2
  still sees that row, and a history table has the table's row type.
Expected: both replicas return the acknowledged update.
Former cause: remove_dead_rows fails, so the index becomes invalid on replica-2. CatalogRows requires indisvalid for the
  identity, RowStatements.buildUpdate returns null without one, and RowPlanner.addCalls then omits the updated rows.
"""

import time

import pytest

from support.replicas import check_replicas, read_replicas
from support.sql import execute, execute_until_error


@pytest.mark.cluster(dispatchers=1)
def test_invalid_primary_key_skips_updates(cluster):
    migration, reader = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(migration, """
        CREATE TABLE seats (label text, state text);
        CREATE TABLE seat_history (old_row seats);
        CREATE TABLE venues (id int PRIMARY KEY)""")
    execute(migration, """
        INSERT INTO seats
        VALUES ('17', 'free'), ((SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200) n), 'free')""")
    read_replicas(cluster, "TABLE seats")
    execute(reader, "BEGIN; TABLE venues")
    execute(migration, "DELETE FROM seats WHERE label <> '17'")
    time.sleep(1)
    execute(migration, "ALTER TABLE seats ADD PRIMARY KEY (label)")
    read_replicas(cluster, "TABLE seats")
    execute_until_error(reader, "ROLLBACK")
    execute(migration, "UPDATE seats SET state = 'sold'")
    check_replicas(cluster, "SELECT state FROM seats", [("sold",)])
