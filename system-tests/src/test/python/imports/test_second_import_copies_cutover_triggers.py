"""An import from a source that was cut over succeeds, and the new cluster refuses every write.

Trigger: a source has been cut over to one cluster and is still closed. It is imported into a second cluster, as after a
  failed first attempt.
Expected: the second cluster accepts writes, or the import is refused and names the cutover.
Former cause: the import omits the cutover's default_transaction_read_only, but copies the schema lazyrep_cutover and
  its triggers, and collect-refusals.sql does not report them.
"""

import psycopg2
import pytest

from support.cluster import Cluster
from support.imports import Source, run_import


def test_second_import_copies_cutover_triggers():
    with Cluster(replicas=1, dispatchers=1) as first_cluster, Source(first_cluster) as source:
        source.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        exit_code, output = run_import(first_cluster, source, *(["--cutover", "--cutover-timeout=30"]))
        assert exit_code == 0, output
        first_cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as cluster:
            exit_code, output = run_import(cluster, source)
            if exit_code != 0:
                pytest.fail(f"the second import was refused: {output}")
            try:
                cluster.execute("BEGIN READ WRITE; INSERT INTO seats VALUES (2); COMMIT")
            except psycopg2.Error as error:
                pytest.fail(f"the second import exited with 0, and an INSERT gave {error.pgcode} {error}")
