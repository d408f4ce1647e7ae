"""An online import that the previous release started cannot be resumed.

That release's work directory has no ViewVersions record, so the test deletes it.
Trigger: lazyrep is upgraded while an online import is stopped. The source does not change.
Expected: the import names the release as the cause, and can be aborted.
Former cause: the stored fingerprint hashes the statements of source-roles.sql, which differ between the releases.
"""

import pathlib

import pytest

from support.imports import ImportProcess, Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_upgrade_prevents_resumption(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online") as importer:
            importer.wait_until_following()
            importer.process.terminate()
            importer.wait_for_exit()
        next(pathlib.Path(cluster.work_directory).glob("lazyrep-import-*/ViewVersions")).unlink()
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
        message = output.partition("lazyrep: ")[2]
        is_expected = "earlier release" in message and run_import(cluster, source, "--abort")[0] == 0
        assert is_expected, f"--cutover exited with {exit_code}: {message}"
