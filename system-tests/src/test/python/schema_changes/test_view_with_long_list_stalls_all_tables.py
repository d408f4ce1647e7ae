"""CREATE VIEW with a long list of constants stops the apply of all tables, so that unrelated reads get 57P03.

Trigger: CREATE VIEW ... WHERE id IN (30,000 integers), a statement of 170 kB that takes 0.1 s on one PostgreSQL server. No
fault.

Effect: it takes 0.4 ms for each constant on the origin, and again on the ordinary applier of every replica. A read of a row
that was written meanwhile, in an unrelated table, waits for that apply, and gets 57P03 after 5 s. The COMMIT can get 08007.

Cause: lazyrep_internal.renumber_tree (ids/renumber-trees.sql) runs regular expressions and a subquery for each field of the
stored tree. The choice of the large path (ddl-work.sql) counts table sizes and statements, but not the size of stored trees.
"""

import contextlib

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import StatementLoop, find_error


def create_view_beside_writer(constant_count):
    with Cluster(dispatchers=1) as cluster, contextlib.closing(cluster.connect()) as writer:
        cluster.execute("CREATE TABLE fans (id int PRIMARY KEY);"
                        "CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0)")
        writer_loop = StatementLoop(writer, "UPDATE shows SET sold = sold + 1 WHERE id = 1")
        with contextlib.closing(cluster.connect()) as migrator:
            constants = ", ".join(map(str, range(constant_count)))
            migration_error = find_error(migrator, f"CREATE VIEW winners AS SELECT id FROM fans WHERE id IN ({constants})")
        max_seconds = writer_loop.stop()
        assert (writer_loop.errors, migration_error) == ([], None), f"an update of another table took {max_seconds:.1f} s"


@known_issue("an update of another table took", race="the effect depends on the speed of the machine")
def test_other_table_stays_available():
    create_view_beside_writer(30_000)


def test_control_with_short_list():
    create_view_beside_writer(100)
