"""Embedded DROP SCHEMA CASCADE gets 0A000 although nothing uses its sequence.

Promise: E3. Trigger: a text default in another schema equals the sequence's quoted name.
Cause: dropSequencesWithoutSchema takes any equal literal for a reference. `--control` uses another literal.
"""

import psycopg2

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, engine="embedded", replicas=1, dispatchers=1) as cluster:
        cluster.execute("CREATE SCHEMA z; CREATE SEQUENCE z.s; CREATE TABLE t (id int PRIMARY KEY, v text DEFAULT %s)",
                        ["other" if is_control else '"z"."s"'])
        try:
            cluster.execute("DROP SCHEMA z CASCADE")
        except psycopg2.NotSupportedError as error:
            return False, str(error)
        return True, "the schema is dropped"


run_reproducer(reproduce)
