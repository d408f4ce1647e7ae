"""`skip-version` prints no table, row count or row of a large transaction.

Trigger: no running replica can apply a large transaction. Here the table has another name on the only one.
Expected: the output names public.orders and its rows.
Former cause: ChangeDescriber.describeChanges does not read the parts for Step.Large.
"""

import re

import pytest

from support.replicas import execute_on_server
from support.waiting import wait_until


@pytest.mark.cluster(dispatchers=1)
def test_skip_version_hides_large_transaction(cluster):
    cluster.execute("CREATE TABLE orders (id int PRIMARY KEY, code text)")
    cluster.execute("TABLE orders", replica=2)
    execute_on_server(cluster, "replica-2",
                      "SET TRANSACTION READ WRITE; UPDATE pg_class SET relname = 'damaged' WHERE relname = 'orders'; COMMIT")
    cluster.run_command("cluster", "stop-node", "replica-2")
    cluster.execute("INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, %s) id",
                    [30000])
    version = cluster.get_committed_version()
    cluster.run_command("cluster", "stop-node", "replica-1")
    cluster.run_command("cluster", "start-node", "replica-2")
    results = []

    def try_dry_run():
        failure = re.search(r"cannot apply version (\d+)", cluster.get_node("replica-2")["detail"])
        results.append(cluster.run_command("skip-version", failure[1] if failure else str(version), "--dry-run",
                                           "--without=replica-1", check=False))
        return results[-1].returncode == 0

    if not wait_until(try_dry_run, 120, 2):
        raise RuntimeError(f"skip-version failed for 120 s: {results[-1].stderr}")
    assert "INSERT public.orders" in results[-1].stdout, f"skip-version printed: {results[-1].stdout[:400]}"
