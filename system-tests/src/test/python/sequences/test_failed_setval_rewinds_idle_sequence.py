"""A setval that has failed, and was seen to have had no effect, still rewinds an idle sequence later.

Trigger: a partition between a replica and the certifier begins after the setval has reserved the counter. The
  transaction "DELETE; setval" gets 57014 and rolls back. The client reads last_value on another replica, and finds it
  unchanged. Nothing draws until the partition ends.
Expected: the next number follows the last_value that was read after the error.
The bug: the sequence restarted, and repeated the numbers of committed rows, because a read did not invalidate the
  delayed command.
"""

import concurrent.futures
import time

import pytest

from support.proxy import run_node_behind_proxies
from support.sql import execute, retry_transaction, try_execute

INSERT = "INSERT INTO tickets DEFAULT VALUES RETURNING number"
SET_VALUE = "SELECT setval('tickets_number_seq', 1, false)"


@pytest.mark.cluster(dispatchers=1)
def test_failed_setval_rewinds_idle_sequence(cluster):
    cluster.execute("CREATE TABLE tickets (number bigserial)")
    for _ in range(3):
        cluster.execute(INSERT, replica=2)
    with run_node_behind_proxies(cluster, "replica-1", "certifier") as proxies:
        # An attempt misses the trigger if the partition begins before the counter is reserved.
        for _ in range(5):
            connection = cluster.connect_with_retry(replica=1)
            retry_transaction(connection, "BEGIN; SELECT setval('tickets_number_seq', max(number)) FROM tickets")
            execute(connection, "DELETE FROM tickets")
            execute(connection, "SET LOCAL statement_timeout = '2s'")
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                proxies.response_gate.clear()
                statement = executor.submit(try_execute, connection, SET_VALUE)
                time.sleep(0.15)
                proxies.request_gate.clear()
                proxies.response_gate.set()
                _, sql_state = statement.result()
            connection.close()
            if sql_state is None:
                raise RuntimeError("the statement succeeded during the partition")
            [(last_value,)] = cluster.retry_transaction("SELECT last_value FROM tickets_number_seq", replica=2)
            proxies.resume_traffic()
            time.sleep(4)
            [(number,)] = cluster.retry_transaction(INSERT, replica=2)
            numbers = [row[0] for row in cluster.retry_transaction("SELECT number FROM tickets ORDER BY number")]
            if number < last_value:
                break
    assert number >= last_value, (
        f"after {sql_state}, last_value was {last_value} and the next number {number}; committed: {numbers}")
