"""A read-only transaction of the owner destroys an online import.

Trigger: before the cutover, the owner runs BEGIN; LOCK TABLE ... IN SHARE MODE; SELECT count(*) ...; COMMIT in the
  cluster. The session keeps its read-only default.
Expected: the import continues, or the statement is refused. Only "a write that overrides" the default ends it.
Former cause: the table lock commits a writeset without rows. ImportCommitter.certifyWriteset takes the resulting
  CONFLICT for a write, and throws UnresumableImportException.
"""

import contextlib

import psycopg2
import pytest

from support.imports import ImportProcess, Source, run_import
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_read_only_lock_ends_import(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            lock = "LOCK TABLE sales IN SHARE MODE;"
            with contextlib.suppress(psycopg2.errors.ReadOnlySqlTransaction, psycopg2.errors.FeatureNotSupported):
                cluster.execute(f"BEGIN; {lock} SELECT count(*) FROM sales; COMMIT")
            source.execute("INSERT INTO sales VALUES (1)")
            wait_until(lambda: importer.process.poll() is not None or cluster.execute("TABLE sales"), 60)
            if importer.process.poll() is not None:
                pytest.fail(f"the import has ended: {importer.read_output().splitlines()[-1]}")
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            assert exit_code == 0 and importer.wait_for_exit() == 0, f"the cutover exited with {exit_code}"
