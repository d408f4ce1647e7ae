"""SQLAlchemy's inspector returns the indexes of another table, and a migration drops the wrong index.

Trigger: no fault. A SQLAlchemy engine's pool grows while one replica is busy. Its Inspector caches a table's OID, and
  sends it in later catalog queries on whichever connection the pool returns. The test then drops the indexes that the
  inspector has listed for one table.
Expected: each table's own index.
Former cause: the origin of a DDL statement consumes OIDs in its rolled-back runs, so the replicas assign the same OIDs
  to different tables. SessionContext.onStatement and getPreferredReplica keep each session on one replica, but the
  sessions of one pool on different ones.
"""

import concurrent.futures
import time

import pytest
import sqlalchemy

from support.sql import execute

TABLE_COUNT = 80
NOTE_TYPES = ("int", "int DEFAULT 0", "text", "text DEFAULT ''", "int")
POOL_SIZE = 5
REPORT_COUNT = 40


@pytest.mark.cluster(replicas=3)
def test_reflection_describes_wrong_table(cluster):
    # Like every migration tool, this session reads a catalog, and so keeps to one replica.
    migration = cluster.connect()
    execute(migration, "SELECT count(*) FROM pg_class")
    for index in range(TABLE_COUNT):
        note_type = NOTE_TYPES[index % len(NOTE_TYPES)]
        execute(migration, f"""CREATE TABLE tickets_{index} (id int PRIMARY KEY, seat int, note {note_type});
            CREATE UNIQUE INDEX tickets_{index}_seat ON tickets_{index} (seat)""")
    engine = sqlalchemy.create_engine(
        "postgresql+psycopg2://", pool_size=POOL_SIZE, future=True,
        connect_args=cluster.get_connection_options(replica=None))
    connections = [engine.connect() for _ in range(2)]
    # An idle cluster on one host prefers its first replica, so the pool grows while that one is busy.
    with concurrent.futures.ThreadPoolExecutor(REPORT_COUNT) as executor:
        for report in [cluster.connect(replica=1) for _ in range(REPORT_COUNT)]:
            executor.submit(execute, report, "SELECT pg_sleep(6)")
        time.sleep(3)
        connections += [engine.connect() for _ in range(POOL_SIZE - 2)]
    replica_ids = []
    for connection in connections:
        replica_ids.append(connection.execute(sqlalchemy.text("SHOW lazyrep.last_replica")).scalar())
        connection.close()
    print("replicas of the pool:", replica_ids)
    empty_count, foreign_indexes = 0, {}
    for _ in range(POOL_SIZE):
        inspector = sqlalchemy.inspect(engine)
        for index in range(TABLE_COUNT):
            table = f"tickets_{index}"
            inspector.get_pk_constraint(table)
            names = [entry["name"] for entry in inspector.get_indexes(table)]
            empty_count += not names
            foreign_indexes |= {name: table for name in names if name != f"{table}_seat"}
    with engine.begin() as connection:
        for name in foreign_indexes:
            connection.execute(sqlalchemy.text(f"DROP INDEX {name}"))
    assert not empty_count and not foreign_indexes, (
        f"{empty_count} of {POOL_SIZE * TABLE_COUNT} calls of get_indexes omitted the table's index; "
        f"indexes that were listed for another table and dropped: {foreign_indexes}")
