"""A setval that has failed takes effect much later, and the sequence then repeats values.

Trigger: a replica is partitioned from the certifier for a few seconds. A setval there gets 57014 from
  statement_timeout, and its session ends. The client repeats it with success, and sells tickets on replica-2. Then the
  partition ends.
Expected: a statement has no effect after its error, so the numbers continue.
Former cause: SequenceAllocator.setValue discards the Cancellable of its ReplaceEpoch command, and
  TransactionSequences.close does not withdraw it. CommandSender repeats it for as long as the agent lives, and
  CounterTable.setValue has no condition, such as the epoch or change number that the statement has seen.
"""

import contextlib
import time

import pytest

from support.home import wait_for_lease_release
from support.proxy import run_node_behind_proxies
from support.sql import execute, try_execute

SET_VALUE = "SELECT setval('tickets_number_seq', 1000)"
TICKET_COUNT = 3


def sell_tickets(cluster):
    for _ in range(TICKET_COUNT):
        cluster.retry_transaction("INSERT INTO tickets DEFAULT VALUES", replica=2)


@pytest.mark.cluster(dispatchers=1)
def test_failed_setval_rewinds_sequence_later(cluster):
    cluster.execute("CREATE TABLE tickets (number bigserial)")
    # A lease that outlasts the restart of replica-1 would send the statement to the next home.
    wait_for_lease_release(cluster)
    with run_node_behind_proxies(cluster, "replica-1", "certifier") as proxies:
        with contextlib.closing(cluster.connect(replica=1)) as connection:
            execute(connection, "SET statement_timeout = '2s'")
            proxies.block_traffic()
            _, sql_state = try_execute(connection, SET_VALUE)
        if sql_state is None:
            raise RuntimeError("the statement succeeded during the partition")
        cluster.retry_transaction(SET_VALUE, replica=2)
        sell_tickets(cluster)
        proxies.resume_traffic()
        # This query waits until replica-1 has reconnected and caught up.
        cluster.retry_transaction("SELECT count(*) FROM tickets", replica=1)
        time.sleep(2)
        sell_tickets(cluster)
        numbers = [number for (number,) in cluster.execute("SELECT number FROM tickets ORDER BY number")]
    assert len(set(numbers)) == len(numbers), (
        f"the statement got {sql_state}; ticket numbers after the last successful setval: {numbers}")
