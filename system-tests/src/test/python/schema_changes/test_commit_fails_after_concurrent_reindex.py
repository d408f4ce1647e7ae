"""COMMIT of a TRUNCATE or ALTER TABLE gets an internal 21000 if the table was reindexed after the snapshot.

Trigger: a transaction reads now(), so that it keeps its snapshot. Another session runs REINDEX, VACUUM FULL, GRANT or
  ALTER TABLE SET on a table. The transaction then truncates or alters that table. No fault is needed.
Expected: it commits, as on one server, or gets the retryable 40001.
The bug: COMMIT got 21000 "more than one row returned by a subquery used as an expression", which no client retries.
Former cause: lazyrep_internal.list_table_locks (row-locks.sql) read pg_class with the client's snapshot. It saw both
  the row of that snapshot and the transaction's own update of the newer row.
"""

import psycopg2

from support.sql import execute

CASES = [("REINDEX TABLE {}", "TRUNCATE {}"), ("VACUUM FULL {}", "ALTER TABLE {} ADD COLUMN note text"),
         ("GRANT SELECT ON {} TO PUBLIC", "TRUNCATE {}")]


def test_commit_fails_after_concurrent_reindex(cluster):
    outcomes = []
    client, administrator = cluster.connect(), cluster.connect()
    for index, (maintenance_sql, client_sql) in enumerate(CASES):
        table = f"report_{index}"
        execute(administrator, f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)")
        steps = [(client, "BEGIN; SELECT now()"), (administrator, maintenance_sql.format(table))]
        for connection, sql in steps:
            execute(connection, sql)
        try:
            execute(client, client_sql.format(table))
            execute(client, "COMMIT")
            outcomes.append("committed")
        except psycopg2.Error as error:
            outcomes.append(error.pgcode)
            execute(client, "ROLLBACK")
    assert set(outcomes) <= {"committed", "40001"}, f"outcomes after REINDEX, VACUUM FULL and GRANT: {outcomes}"
