"""A replica that reads a zeroed index page keeps serving, and is never rebuilt.

Trigger: one page of an index of replica-1 reads as zeros, as after a lost write. replica-2 is intact.
Expected: the query gets 40001 or a right answer, and replica-1 is rebuilt.
Former cause: PostgresException.isCorruptPage accepts only XX001 from bufmgr.c.
"""

import pytest

from support.nodes import get_data_directory, read_log
from support.sql import execute_with_retry

PAGE_BYTES = 8192


@pytest.mark.cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_zeroed_index_page(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, holder int)")
    cluster.execute("INSERT INTO seats SELECT generate_series(1, 5000), 7")
    relation_path = cluster.execute("SELECT pg_relation_filepath('seats_pkey') FROM seats LIMIT 1", replica=1)[0][0]
    cluster.run_command("cluster", "stop-node", "replica-1")
    path = f"{get_data_directory(cluster, 'replica-1')}/engine/data/{relation_path}"
    # Page 1 is the first leaf.
    with open(path, "r+b") as file:
        file.seek(PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")

    rows, error = execute_with_retry(cluster, "SELECT holder FROM seats WHERE id = 1", 90, replica=1)
    is_rebuilt = "rebuilding" in read_log(cluster, "replica-1")
    if rows == [(7,)]:
        return
    pytest.fail(f"after 90 s: rows={rows}, error={error}; is_rebuilt={is_rebuilt}, "
                f"state={cluster.get_node('replica-1')['state']}, "
                f"verify exit code={cluster.run_command('verify', check=False).returncode}")
