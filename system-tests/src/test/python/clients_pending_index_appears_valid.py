#!/usr/bin/python3
"""The uncommitted index of a concurrent build is briefly valid, so pg_dump can include it under its internal name.

Class: wrong answer. Promise: C1. docs/sql.md shows a pending index as invalid, and pg_dump omits those.
Trigger: a snapshot is taken just after a replica's build has ended. This script polls pg_index, because
pg_dump seldom starts within that interval.
Cause: the local CREATE INDEX CONCURRENTLY commits indisvalid, which index-changes.sql clears in a later transaction.
Control: the indexes are built without CONCURRENTLY.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, execute, run_reproducer

BUILD_COUNT = 15
LIST_VALID_PENDING_INDEXES = """
    SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indisvalid AND indisready AND relname ~ '^lazyrep_pending_'
"""


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, ThreadPoolExecutor() as executor:
        cluster.execute("CREATE TABLE fans (email text)")
        reader, builder = cluster.connect(), cluster.connect()
        statement = f"CREATE INDEX {'' if is_control else 'CONCURRENTLY'} ON fans (email)"
        for build_number in range(1, BUILD_COUNT + 1):
            build = executor.submit(execute, builder, statement)
            while not build.done():
                if rows := execute(reader, LIST_VALID_PENDING_INDEXES):
                    return False, f"an uncommitted index is valid: {rows[0][0]} in build {build_number}"
            build.result()
    return True, "no pending index was valid"


run_reproducer(reproduce)
