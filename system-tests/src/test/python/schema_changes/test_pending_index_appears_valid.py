"""The uncommitted index of a concurrent build is briefly valid, so pg_dump can include it under its internal name.

Trigger: a snapshot is taken just after a replica's build has ended. This script polls pg_index, because pg_dump seldom
  starts within that interval.
Former cause: the local CREATE INDEX CONCURRENTLY commits indisvalid, which index-changes.sql clears in a later
  transaction.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.sql import execute

BUILD_COUNT = 15
LIST_VALID_PENDING_INDEXES = """
    SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indisvalid AND indisready AND relname ~ '^lazyrep_pending_'
"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_pending_index_appears_valid(shared_cluster):
    with ThreadPoolExecutor() as executor:
        shared_cluster.execute("CREATE TABLE fans (email text)")
        reader, builder = shared_cluster.connect(), shared_cluster.connect()
        statement = "CREATE INDEX CONCURRENTLY ON fans (email)"
        for build_number in range(1, BUILD_COUNT + 1):
            build = executor.submit(execute, builder, statement)
            while not build.done():
                if rows := execute(reader, LIST_VALID_PENDING_INDEXES):
                    pytest.fail(f"an uncommitted index is valid: {rows[0][0]} in build {build_number}")
            build.result()
