#!/usr/bin/python3
"""An advisory lock whose key is the id of a concurrently built index has two holders.

Class: wrong answer.
Trigger: sessions on two replicas lock that id. `--control` first calls renumber_relations.
Expected: the second session does not get the lock. Actual: it gets it.
Cause: each replica builds the index under an id of its own, and a new id needs an exclusive lock of the table.
"""

from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE tickets (id int PRIMARY KEY, seat int)", replica=1)
        cluster.execute("CREATE INDEX CONCURRENTLY by_seat ON tickets (seat)", replica=1)
        if is_control:
            cluster.execute("CALL lazyrep_internal.renumber_relations()")
        sessions = [cluster.connect(replica=1), cluster.connect(replica=2)]
        results = [execute(session, "SELECT pg_try_advisory_lock('by_seat'::regclass::bigint)")[0][0]
                   for session in sessions]
        return results == [True, False], f"holders of the lock: {results.count(True)}"


run_reproducer(reproduce)
