#!/usr/bin/python3
"""pg_stat_activity garbles the query of a LATIN1 session, and then gives 22P05 to LATIN1 readers.

Promise: C18.
Trigger: a non-ASCII character in a query with client_encoding LATIN1. --control uses UTF8.
Cause (inferred from U+FFFD in the error): the query's bytes are decoded as UTF-8.
"""

from harness import Cluster, run_reproducer
from isolation_support import try_execute


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        connection = cluster.connect(client_encoding="UTF8" if is_control else "LATIN1")
        sql = "SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid() AND query <> 'é'"
        rows, sqlstate = try_execute(connection, sql)
        return rows == [(sql,)], f"rows {rows}, SQLSTATE {sqlstate}"


run_reproducer(reproduce)
