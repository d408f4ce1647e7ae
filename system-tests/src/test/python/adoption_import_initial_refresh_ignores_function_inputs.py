#!/usr/bin/python3
"""A plain import stores a fallback value in a materialized view that reads another through a function.

Class: wrong answer. Promises: O23, O24.
Trigger: both views are populated, the outer one sorts first, and the function has WHEN OTHERS.
Cause: pg_restore refreshes in the order of pg_depend, which omits what a function reads.
Control: the outer view also names its input directly.
"""

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(f"""CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats VALUES (1, 'ann');
            CREATE MATERIALIZED VIEW sold_seats AS SELECT id FROM seats WHERE fan IS NOT NULL;
            CREATE FUNCTION count_sold_seats() RETURNS bigint LANGUAGE plpgsql AS $$
            BEGIN RETURN (SELECT count(*) FROM public.sold_seats);
            EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
            CREATE MATERIALIZED VIEW sales AS SELECT count_sold_seats() {'FROM sold_seats' if is_control else ''}""")
        exit_code, output = run_import(cluster, source, "--jobs=1")
        if exit_code != 0:
            return False, f"the import exited with {exit_code}: {output}"
        expected, actual = source.execute("TABLE sales"), cluster.retry_transaction("TABLE sales")
        return actual == expected, f"sales has {expected} in the source and {actual} in the cluster"


run_reproducer(reproduce)
