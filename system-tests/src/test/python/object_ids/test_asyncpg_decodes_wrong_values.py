"""asyncpg silently decodes a row with the field names of another table.

Trigger: one asyncpg connection selects whole rows (`SELECT p FROM payments p`, as array_agg(p) does too), and caches a
  codec for each row type's OID. Its replica is then killed, so the session moves, and it prepares new queries of the
  same tables.
Expected: the stored values, or an error.
Former cause: the origin of a DDL statement consumes OIDs in its rolled-back runs, so the replicas assign the same OIDs
  to different tables (Step.AlignOids in StepRunner.runSteps is not used for row types). SessionContext.applyCompletion
  lets the session move, and RowDescription carries the new replica's OIDs.
"""

import asyncio
import os
import signal

import asyncpg

from support.cluster import PASSWORD
from support.sql import execute

TABLE_COUNT = 80


async def read_rows(connection, alias):
    """Returns descriptions of the wrong rows. Each `alias` gives new statement texts."""
    wrong_rows = []
    for index in range(TABLE_COUNT):
        expected = {"id": 1, f"amount_{index}": 4500}
        try:
            actual = dict(await connection.fetchval(f"SELECT {alias} FROM payments_{index} {alias}"))
        except (asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError) as error:
            print(f"payments_{index}: {error!r}")
            continue
        if actual != expected:
            wrong_rows.append(f"expected {expected}, got {actual}")
    return wrong_rows


async def run_session(cluster):
    connection = await asyncpg.connect(host="127.0.0.1", port=cluster.port, user="lazyrep", password=PASSWORD,
                                       ssl=False)
    wrong_rows = await read_rows(connection, "p")
    replica_id = await connection.fetchval("SHOW lazyrep.last_replica")
    os.kill(cluster.get_node(replica_id)["pid"], signal.SIGKILL)
    await asyncio.sleep(3)
    return wrong_rows + await read_rows(connection, "q")


def test_asyncpg_decodes_wrong_values(cluster):
    # Like every migration tool, this session reads a catalog, and so keeps to one replica.
    migration = cluster.connect()
    execute(migration, "SELECT count(*) FROM pg_class")
    for index in range(TABLE_COUNT):
        execute(migration, f"CREATE TABLE payments_{index} (id int PRIMARY KEY, amount_{index} bigint)")
        execute(migration, f"INSERT INTO payments_{index} VALUES (1, 4500)")
    wrong_rows = asyncio.run(run_session(cluster))
    assert not wrong_rows, f"{len(wrong_rows)} of {TABLE_COUNT} rows were decoded wrongly: {wrong_rows[:3]}"
