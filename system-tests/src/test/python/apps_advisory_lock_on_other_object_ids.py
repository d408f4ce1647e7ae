#!/usr/bin/python3
"""An advisory lock whose key is the id of an index, a schema, a routine or a role has two holders.

Class: wrong answer.
Trigger: sessions on two replicas lock such an id. `--control` uses one replica for both.
Expected: the second session gets none of the locks.
The bug: it got them, because only types and relations other than indexes had equal ids.
"""

from harness import Cluster, execute, run_reproducer

KEYS = ("'sales.tickets_pkey'::regclass", "'sales'::regnamespace", "'sell'::regproc", "'seller'::regrole")


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("""CREATE SCHEMA sales; CREATE TABLE sales.tickets (id int PRIMARY KEY);
            CREATE FUNCTION sell() RETURNS int RETURN 1; CREATE ROLE seller""", replica=1)
        sessions = [cluster.connect(replica=1), cluster.connect(replica=1 if is_control else 2)]
        shared_keys = [key for key in KEYS if all(
            execute(session, f"SELECT pg_try_advisory_lock({key}::bigint)") == [(True,)] for session in sessions)]
        return not shared_keys, f"keys with two holders: {shared_keys}"


run_reproducer(reproduce)
