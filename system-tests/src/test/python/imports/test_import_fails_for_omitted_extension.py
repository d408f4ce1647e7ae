"""`import` fails after its check has passed, if the source has an unlisted extension with a configuration table.

Trigger: the source has PostGIS, no object uses it, and `postgres.extensions` does not list it.

Effect: the check says that the extension is left out and that everything else can be replicated. The import dumps the source,
and then exits with 1: relation "public.spatial_ref_sys" does not exist.

Cause: StagingDatabase.isOmitted removes the extension's entry from the archive, but not the TABLE DATA of its configuration
tables. The check restores only the schema, so it does not see them.
"""

import os

from support.cluster import Cluster
from support.imports import Source, run_import
from support.known_issues import known_issue


def check_import(monkeypatch, extension):
    bin_directory = os.environ["LAZYREP_EXTENSIONS_BIN"]
    monkeypatch.setenv("PATH", f"{bin_directory}:{os.environ['PATH']}")
    with (Cluster(replicas=1, dispatchers=1, settings={"postgres.bin_directory": bin_directory}) as cluster,
          Source(cluster) as source):
        source.execute(f"CREATE EXTENSION {extension}; CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        exit_code, output = run_import(cluster, source)
        if f"extension {extension} is left out" not in output or "Everything else can be replicated" not in output:
            raise RuntimeError(f"unexpected result of the check: {output}")
        assert exit_code == 0, output
        assert cluster.retry_transaction("TABLE seats") == [(1,)]


@known_issue('.*relation "public.spatial_ref_sys" does not exist')
def test_extension_with_configuration_table_is_left_out(monkeypatch):
    check_import(monkeypatch, "postgis")


def test_control_without_configuration_table(monkeypatch):
    check_import(monkeypatch, "vector")
