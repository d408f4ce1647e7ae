"""A replica with a zeroed page of a GIN index never answers a query that reads it, and is not rebuilt.

Trigger: the root page of a GIN index of replica-1 reads as zeros, as after a lost write. replica-2 is intact.
Expected: the query gets 40001 or all rows, and the index is rebuilt.
Former cause: a page of zeros passes the checksum, and GIN, SP-GiST and BRIN do not check the pages that they read.
"""

import concurrent.futures

import pytest

from support.replicas import flush_table
from support.sql import execute_with_retry

PAGE_BYTES = 8192
QUERY = "SET enable_seqscan = off; SELECT count(*) FROM shows WHERE tags @> '{rock}'"


@pytest.mark.cluster(dispatchers=1)
def test_zeroed_gin_page(cluster):
    cluster.execute("CREATE TABLE shows (id int PRIMARY KEY, tags text[])")
    cluster.execute("INSERT INTO shows SELECT generate_series(1, 10), '{rock}'")
    cluster.execute("CREATE INDEX shows_tags ON shows USING gin (tags)")
    cluster.execute("SELECT count(*), now() FROM shows", replica=1)
    path = flush_table(cluster, "replica-1", "public.shows_tags")
    cluster.run_command("cluster", "stop-node", "replica-1")
    with open(path, "r+b") as file:
        file.seek(PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")
    future = concurrent.futures.ThreadPoolExecutor().submit(execute_with_retry, cluster, QUERY, 20, replica=1)
    rows, error = future.result() if concurrent.futures.wait([future], 25).done else (None, "no answer in 25 s")
    assert rows == [(10,)], f"the query through the index gave rows={rows}, error={error}"
