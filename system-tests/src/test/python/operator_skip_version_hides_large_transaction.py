#!/usr/bin/python3
"""`skip-version` prints no table, row count or row of a large transaction.

Class: other broken promise. Promises: O15, and docs/commands.md: it prints "the row counts of each table, and the
  first 1,000 rows", from which the operator redoes the work.
Trigger: no running replica can apply a large transaction. Here the table has another name on the only one.
Expected: the output names public.orders and its rows.
Cause: ChangeDescriber.describeChanges does not read the parts for Step.Large.
Control: the transaction has 3 rows.
"""

import re

from harness import Cluster, run_reproducer, wait_until
from operator_support import execute_on_server


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE orders (id int PRIMARY KEY, code text)")
        cluster.execute("TABLE orders", replica=2)
        execute_on_server(cluster, "replica-2",
                          "SET TRANSACTION READ WRITE; UPDATE pg_class SET relname = 'damaged' WHERE relname = 'orders'; COMMIT")
        cluster.run_command("cluster", "stop-node", "replica-2")
        cluster.execute("INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, %s) id",
                        [3 if is_control else 30000])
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
        return "INSERT public.orders" in results[-1].stdout, f"skip-version printed: {results[-1].stdout[:400]}"


run_reproducer(reproduce)
