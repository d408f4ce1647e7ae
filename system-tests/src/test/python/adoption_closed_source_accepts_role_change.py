#!/usr/bin/python3
"""After the cutover, the source still commits a superuser's role commands.

Class: lost data. Promise: O27.
Trigger: a superuser's migration runs CREATE ROLE in the closed source, in a READ WRITE transaction.
Expected: 25006.
Actual: it commits, and the cluster lacks the role. ALTER ROLE, nextval and lo_create are accepted too.
Cause: refuse-source-writes.sql uses an event trigger, which commands on shared objects do not fire.
Control: the statement is CREATE TABLE.
"""

import psycopg2

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
        if exit_code != 0:
            raise RuntimeError(f"--cutover exited with {exit_code}: {output}")
        statement = "CREATE TABLE refunds (id int)" if is_control else "CREATE ROLE auditor"
        try:
            source.execute(f"BEGIN READ WRITE; {statement}; COMMIT")
        except psycopg2.errors.ReadOnlySqlTransaction:
            return True, f"the closed source refused {statement}"
        return False, f"the closed source committed {statement}"


run_reproducer(reproduce)
