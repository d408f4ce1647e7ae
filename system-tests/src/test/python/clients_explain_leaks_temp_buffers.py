#!/usr/bin/python3
"""A routine's rolled-back EXPLAIN ANALYZE CREATE TEMP TABLE AS makes temp_buffers unusable.

Class: other broken promise. Promises: S1, C8.
Trigger: that statement is static SQL in a DO block, whose transaction is rolled back. A new session sets temp_buffers.
Expected: success. Actual: 22023.
Cause: EXPLAIN fires no event trigger, and SettingTracker sees it only at the top level and in dynamic SQL.
Control: omits EXPLAIN ANALYZE.
"""

from guards_support import find_error
from harness import Cluster, execute, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        prefix = "" if is_control else "EXPLAIN ANALYZE"
        connection = cluster.connect()
        error = find_error(connection, f"BEGIN; DO $$ DECLARE line text; BEGIN FOR line IN {prefix} "
                                       "CREATE TEMP TABLE staging AS SELECT 1 LOOP END LOOP; END $$")
        assert error is None or error.startswith("0A000"), error
        execute(connection, "ROLLBACK")
        errors = list(filter(None, [find_error(cluster.connect(), "SET temp_buffers = '20MB'") for _ in range(5)]))
        return not errors, f"{len(errors)} of 5 new sessions cannot set temp_buffers: {errors[:1]}"


run_reproducer(reproduce)
