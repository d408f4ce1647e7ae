#!/usr/bin/python3
"""An import swaps the fields of stored values whose type is the row type of a reordered inheritance child.

Class: wrong answer (corrupt data). Promises: O23, O24.
Trigger: the parent got a column after its child was created, and an audit table stores rows of the child.
Cause: pg_dump reorders the child's columns, but composite values are copied and compared as positional text.
  The finding of the check names only SELECT *, INSERT and COPY.
Control: the parent has all its columns before the child is created.
"""

from adoption_support import Source, run_import
from harness import Cluster, run_reproducer

QUERY = "SELECT (old_row).seat, (old_row).price FROM audit"


def reproduce(launcher, port, is_control):
    statements = ["CREATE TABLE seated (seat int) INHERITS (tickets)", "ALTER TABLE tickets ADD price int"]
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(f"""CREATE TABLE tickets (id int); {';'.join(statements[::-1] if is_control else statements)};
            INSERT INTO seated (id, seat, price) VALUES (1, 7, 120);
            CREATE TABLE audit (id int PRIMARY KEY, old_row seated); INSERT INTO audit SELECT 1, s FROM seated s""")
        exit_code, output = run_import(cluster, source)
        print(output)
        if exit_code != 0:
            return not is_control and "cannot be replicated" in output, "the import was refused"
        expected, actual = source.execute(QUERY), cluster.retry_transaction(QUERY)
        return actual == expected, f"(seat, price) is {expected} in the source and {actual} in the cluster"


run_reproducer(reproduce)
