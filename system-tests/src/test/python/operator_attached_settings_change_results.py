#!/usr/bin/python3
"""An attached replica serves with server settings that change results, so one query has two answers.

Class: wrong answer. Promises: O18 (the agent checks the settings that "equal results depend on"), B1, S1.
Trigger: the configuration file of one attached server has timezone_abbreviations = 'India', array_nulls = off,
  transform_null_equals = on and extra_float_digits = 0. There is no fault. The control sets only work_mem.
Expected: the replica refuses the settings, or answers like the other one.
Actual: it serves. The same INSERT stores another time and another array, depending on its replica.
Cause: ServerConfiguration.listProblems checks a fixed list of names, which lacks these, and client sessions inherit
  the server's values. It also accepts zero_damaged_pages, ignore_checksum_failure and restart_after_crash.
"""

from attached_support import attach_server
from harness import Cluster, run_reproducer

SETTINGS = dict(timezone_abbreviations="India", array_nulls="off", transform_null_equals="on", extra_float_digits=0)
INSERT = """INSERT INTO events VALUES ('2030-01-01 12:00 IST', '{NULL}')
            RETURNING starts_at::text, tags, NULL::int = NULL, (0.1::float8 + 0.2)::text"""


def reproduce(launcher, port, is_control):
    with (Cluster(launcher, port, dispatchers=1) as cluster,
          attach_server(cluster, {"work_mem": "8MB"} if is_control else SETTINGS) as refusal):
        if refusal:
            return not is_control, f"replica-1 does not serve: {refusal}"
        cluster.execute("CREATE TABLE events (starts_at timestamptz, tags text[])")
        attached_rows, managed_rows = (cluster.execute(INSERT, replica=replica) for replica in (1, 2))
        return attached_rows == managed_rows, f"replica-1 returned {attached_rows}, and replica-2 {managed_rows}"


run_reproducer(reproduce)
