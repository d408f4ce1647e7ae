#!/usr/bin/python3
"""An online import that the previous release started cannot be resumed.

That release's work directory has no ViewVersions record, so the test deletes it.

Class: other. Promise: O29.
Trigger: lazyrep is upgraded while an online import is stopped. The source does not change.
Expected: the import names the release as the cause, and can be aborted.
Actual: "the schema of the source has changed ... Revert that", and there is nothing to revert.
Cause: the stored fingerprint hashes the statements of source-roles.sql, which differ between the releases.
Control: the record stays.
"""

import pathlib

from adoption_support import ImportProcess, Source, run_import
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online") as importer:
            importer.wait_until_following()
            importer.process.terminate()
            importer.wait_for_exit()
        if not is_control:
            next(pathlib.Path(cluster.work_directory).glob("lazyrep-import-*/ViewVersions")).unlink()
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
        message = output.partition("lazyrep: ")[2]
        is_expected = exit_code == 0 if is_control else (
            "earlier release" in message and run_import(cluster, source, "--abort")[0] == 0)
        return is_expected, f"--cutover exited with {exit_code}: {message}"


run_reproducer(reproduce)
