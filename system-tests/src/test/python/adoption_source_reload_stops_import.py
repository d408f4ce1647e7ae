#!/usr/bin/python3
"""A reload of the source's configuration stops an online import, with a message about its schema.

Class: other. Promise: O26.
Trigger: the operator changes statement_timeout with ALTER SYSTEM. No definition or role changes.
Expected: the cutover succeeds, or the import names the setting.
Actual: "the schema of the source has changed ... 1 definitions differ: the roles or their settings".
Cause: SourceDatabase.fetchFingerprint hashes source-roles.sql, which contains the server's defaults.
Control: the operator changes work_mem.
"""

from adoption_support import ImportProcess, Source, run_import
from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    name = "work_mem" if is_control else "statement_timeout"
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute(f"ALTER SYSTEM SET {name} = 30000")
            source.execute("SELECT pg_reload_conf()")
            exit_code, _ = run_import(cluster, source, "--cutover")
            importer.wait_for_exit()
            message = importer.read_output().partition("lazyrep: ")[2]
        return exit_code == 0 or name in message, f"--cutover exited with {exit_code}: {message}"


run_reproducer(reproduce)
