"""The usual migration for row security, a new column whose default reads a custom parameter, always gets 0A000.

Promise: S1, S21. docs/sql.md does not list the refusal.
Trigger: SET app.tenant = '7'; ALTER TABLE ... ADD tenant int NOT NULL DEFAULT current_setting('app.tenant')::int.
Cause: the trial evaluates the default in the applier, which lacks the parameter (42704), although
record_missing_values would replace the value afterwards.
Control: the default is a constant.
"""

import psycopg2

from harness import Cluster, run_reproducer


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
        default = "7" if is_control else "current_setting('app.tenant')::int"
        try:
            cluster.retry_transaction(
                f"SET app.tenant = '7'; ALTER TABLE orders ADD tenant int NOT NULL DEFAULT {default}")
        except psycopg2.NotSupportedError as error:
            return False, f"ADD COLUMN got {error.pgcode}: {error.diag.message_primary}"
        rows = cluster.execute("SELECT tenant FROM orders")
        return rows == [(7,)], f"the column has {rows}"


run_reproducer(reproduce)
