"""A routine's rolled-back EXPLAIN ANALYZE CREATE TEMP TABLE AS makes temp_buffers unusable.

Trigger: that statement is static SQL in a DO block, whose transaction is rolled back. A new session sets temp_buffers.
Expected: success.
Former cause: EXPLAIN fires no event trigger, and SettingTracker sees it only at the top level and in dynamic SQL.
"""

import pytest

from support.sql import execute, find_error


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_explain_leaks_temp_buffers(cluster):
    prefix = "EXPLAIN ANALYZE"
    connection = cluster.connect()
    error = find_error(connection, f"BEGIN; DO $$ DECLARE line text; BEGIN FOR line IN {prefix} "
                                   "CREATE TEMP TABLE staging AS SELECT 1 LOOP END LOOP; END $$")
    assert error is None or error.startswith("0A000"), error
    execute(connection, "ROLLBACK")
    errors = list(filter(None, [find_error(cluster.connect(), "SET temp_buffers = '20MB'") for _ in range(5)]))
    assert not errors, f"{len(errors)} of 5 new sessions cannot set temp_buffers: {errors[:1]}"
