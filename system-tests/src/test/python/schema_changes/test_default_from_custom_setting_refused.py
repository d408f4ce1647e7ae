"""The usual migration for row security, a new column whose default reads a custom parameter, always gets 0A000.

Trigger: SET app.tenant = '7'; ALTER TABLE ... ADD tenant int NOT NULL DEFAULT current_setting('app.tenant')::int.
Cause: the trial evaluates the default in the applier, which lacks the parameter (42704), although record_missing_values
  would replace the value afterwards.
"""

import psycopg2
import pytest

from support.known_issues import known_issue


@known_issue(r'ADD COLUMN got 0A000: .*42704: unrecognized configuration parameter "app\.tenant"')
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_default_from_custom_setting_refused(cluster):
    cluster.retry_transaction("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    default = "current_setting('app.tenant')::int"
    try:
        cluster.retry_transaction(
            f"SET app.tenant = '7'; ALTER TABLE orders ADD tenant int NOT NULL DEFAULT {default}")
    except psycopg2.NotSupportedError as error:
        pytest.fail(f"ADD COLUMN got {error.pgcode}: {error.diag.message_primary}")
    rows = cluster.execute("SELECT tenant FROM orders")
    assert rows == [(7,)], f"the column has {rows}"
