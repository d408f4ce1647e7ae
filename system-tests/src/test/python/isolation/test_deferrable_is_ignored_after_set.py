"""SET TRANSACTION DEFERRABLE leaves transaction_deferrable off.

Trigger: that statement, here after SET LOCAL.
Expected: the setting is on, as on one server.
Cause: the replica would answer 25001 by then, so the dispatcher does not forward the mode.
"""

import pytest

from support.known_issues import known_issue
from support.sql import call_with_retry, execute


@known_issue("transaction_deferrable is off")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_deferrable_is_ignored_after_set(cluster):
    connection = cluster.connect_with_retry()

    def set_and_read_mode():
        execute(connection, "ROLLBACK")
        execute(connection, "BEGIN")
        execute(connection, "SET LOCAL work_mem = '8MB'")
        execute(connection, "SET TRANSACTION  DEFERRABLE")
        return execute(connection, "SELECT current_setting('transaction_deferrable')")

    [(mode,)] = call_with_retry(set_and_read_mode)
    assert mode == ("on"), f"transaction_deferrable is {mode}"
