"""Another session's rolled-back temporary table makes temp_buffers unusable for new sessions.

Trigger: no fault. One session writes a temporary table in a transaction that rolls back. A new session then runs SET
  temp_buffers, or has that setting in its connection options.
Expected: both succeed.
Former cause: only TransactionFinisher.commit retires a backend that has used temporary tables. After a rollback,
  PooledBackend.release returns it to the pool with its local buffers allocated.
"""

import time

import psycopg2
import pytest

CREATIONS = [
    *["CREATE {} TABLE staging (id int); INSERT INTO staging VALUES (1)"] * 3,
    "EXPLAIN ANALYZE CREATE {} TABLE staging AS SELECT 1",
    "EXPLAIN ANALYZE SELECT 1 INTO {} staging",
    "DO $$ BEGIN EXECUTE 'EXPLAIN ANALYZE CREATE {} TABLE staging AS SELECT 1'; END $$",
]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_temp_buffers_leaks_between_sessions(cluster):
    errors = []
    for size, creation in enumerate(CREATIONS, 32):
        cluster.execute(f"BEGIN; {creation.format('TEMPORARY')}; ROLLBACK")
        time.sleep(0.5)
        for sql, options in ((f"SET temp_buffers = '{size}MB'", ""), ("SELECT now()", f"-ctemp_buffers={size}MB")):
            try:
                cluster.execute(sql, options=options)
            except psycopg2.Error as error:
                errors.append(str(error))
    assert not errors, f"{len(errors)} of {2 * len(CREATIONS)} new sessions could not use temp_buffers: {errors[:2]}"
