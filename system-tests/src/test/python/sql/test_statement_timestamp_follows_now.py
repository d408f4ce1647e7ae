"""In an implicit transaction, statement_timestamp() must equal now() for every statement of the message.

Cause: the agent sends its own BEGIN, and each statement as a message of its own.
"""

import pytest

from support.known_issues import known_issue


@known_issue(r"statement_timestamp\(\) follows now\(\)")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_statement_timestamp_follows_now(cluster):
    rows = cluster.retry_transaction("SELECT pg_sleep(0.01); SELECT statement_timestamp() = now()")
    assert rows == [(True,)], "statement_timestamp() follows now()"
