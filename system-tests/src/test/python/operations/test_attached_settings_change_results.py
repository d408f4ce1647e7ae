"""An attached replica serves with server settings that change results, so one query has two answers.

Trigger: the configuration file of one attached server has timezone_abbreviations = 'India', array_nulls = off,
  transform_null_equals = on and extra_float_digits = 0. There is no fault.
Expected: the replica refuses the settings, or answers like the other one.
Former cause: ServerConfiguration.listProblems checks a fixed list of names, which lacks these, and client sessions
  inherit the server's values. It also accepts zero_damaged_pages, ignore_checksum_failure and restart_after_crash.
"""

import pytest

from support.attached_server import attach_server

SETTINGS = dict(timezone_abbreviations="India", array_nulls="off", transform_null_equals="on", extra_float_digits=0)
INSERT = """INSERT INTO events VALUES ('2030-01-01 12:00 IST', '{NULL}')
            RETURNING starts_at::text, tags, NULL::int = NULL, (0.1::float8 + 0.2)::text"""


@pytest.mark.cluster(dispatchers=1)
def test_attached_settings_change_results(cluster):
    with attach_server(cluster, SETTINGS) as refusal:
        if refusal:
            return
        cluster.execute("CREATE TABLE events (starts_at timestamptz, tags text[])")
        attached_rows, managed_rows = (cluster.execute(INSERT, replica=replica) for replica in (1, 2))
        assert attached_rows == managed_rows, f"replica-1 returned {attached_rows}, and replica-2 {managed_rows}"
