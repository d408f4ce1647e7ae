"""A reload of the source's configuration stops an online import, with a message about its schema.

Trigger: the operator changes statement_timeout with ALTER SYSTEM. No definition or role changes.
Expected: the cutover succeeds, or the import names the setting.
Former cause: SourceDatabase.fetchFingerprint hashes source-roles.sql, which contains the server's defaults.
"""

import pytest

from support.imports import ImportProcess, Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_source_reload_stops_import(cluster):
    name = "statement_timeout"
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute(f"ALTER SYSTEM SET {name} = 30000")
            source.execute("SELECT pg_reload_conf()")
            exit_code, _ = run_import(cluster, source, "--cutover")
            importer.wait_for_exit()
            message = importer.read_output().partition("lazyrep: ")[2]
        assert exit_code == 0 or name in message, f"--cutover exited with {exit_code}: {message}"
