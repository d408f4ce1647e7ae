"""At snapshot isolation, SET of a custom parameter takes the snapshot, which LOCK TABLE should precede.

Cause: the agent journals the assignment with a query. It defers that only for SET LOCAL of a few built-in parameters.
"""

import pytest

from support.known_issues import known_issue


@known_issue("rows after the lock: 0")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_set_before_table_lock_takes_snapshot(cluster):
    cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY); CREATE TABLE sales (id int PRIMARY KEY)")
    with cluster.connect().cursor() as holder:
        holder.execute("BEGIN; SET LOCAL app.tenant = 'north'; LOCK TABLE seats")
        cluster.retry_transaction("INSERT INTO sales VALUES (1)")
        holder.execute("SELECT count(*) FROM sales")
        [(row_count,)] = holder.fetchall()
        assert row_count == 1, f"rows after the lock: {row_count}"
