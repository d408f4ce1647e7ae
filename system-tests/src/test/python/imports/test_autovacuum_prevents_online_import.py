"""An online import fails while autovacuum processes a table without a key.

Trigger: autovacuum of a table without a key runs for over 60 s, as on a large log table. The test uses a small table
  with a high cost delay.
Expected: the import starts. A plain ALTER TABLE cancels autovacuum after deadlock_timeout.
Former cause: lazyrep_import.set_identity (publish-source.sql) waits 100 ms for its lock, which is below the
  deadlock_timeout of 1 s after which PostgreSQL cancels autovacuum.
"""

import pytest

from support.imports import Source, run_import
from support.waiting import wait_until


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_autovacuum_prevents_online_import(cluster):
    with Source(cluster, settings=dict(autovacuum_naptime="1s")) as source:
        source.execute("""CREATE TABLE visits (id int) WITH (autovacuum_enabled = True,
                autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
            INSERT INTO visits SELECT generate_series(1, 400000)""")
        if not wait_until(
                lambda: source.execute("SELECT FROM pg_stat_progress_vacuum WHERE relid = 'visits'::regclass"), 30):
            raise RuntimeError("autovacuum has not started after 30 s")
        exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
        assert exit_code == 0, f"exit_code={exit_code}: {output[-400:]}"
