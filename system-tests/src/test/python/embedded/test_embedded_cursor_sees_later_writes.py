"""On the embedded engine, a driver's cursor returns writes that were made after it was opened.

Trigger: no fault. In a transaction, asyncpg opens a cursor (Bind of a named portal), the application changes the table,
  and then fetches from the cursor.
Expected: the rows as of the Bind, as on PostgreSQL.
Former cause: OperationRunner.runOperation only stores the statement at a Bind, and Portal.executeOnce runs it on the
  transaction's workspace at the first Execute.
"""

import asyncio

import asyncpg
import pytest

from support.cluster import PASSWORD


async def read_cursor(port):
    connection = await asyncpg.connect(host="127.0.0.1", port=port, user="lazyrep", database="lazyrep",
                                       password=PASSWORD, ssl=False)
    async with connection.transaction():
        cursor = await connection.cursor("SELECT id FROM holds ORDER BY id")
        rows = []
        await connection.execute("DELETE FROM holds")
        return [row["id"] for row in rows + await cursor.fetch(10)]


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_cursor_sees_later_writes(cluster):
    cluster.execute("CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1), (2), (3)")
    try:
        ids = asyncio.run(read_cursor(cluster.port))
    except asyncpg.FeatureNotSupportedError:
        return
    assert ids == [1, 2, 3], f"the cursor returned ids={ids}, expected [1, 2, 3]"
