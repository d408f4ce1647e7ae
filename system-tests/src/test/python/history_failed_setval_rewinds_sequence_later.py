#!/usr/bin/python3
"""A setval that has failed takes effect much later, and the sequence then repeats values.

Class: wrong answer (two committed tickets get the same serial number).
Promises: S26, S27, C2.
Trigger: a replica is partitioned from the certifier for a few seconds. A setval there gets 57014 from
  statement_timeout, and its session ends. The client repeats it with success, and sells tickets on replica-2.
  Then the partition ends. The control has the same partition, and omits the failed setval.
Expected: a statement has no effect after its error, so the numbers continue.
Actual: the sequence returns to the value of the failed setval, and gives the same numbers again.
Cause: SequenceAllocator.setValue discards the Cancellable of its ReplaceEpoch command, and
  TransactionSequences.close does not withdraw it. CommandSender repeats it for as long as the agent lives, and
  CounterTable.setValue has no condition, such as the epoch or change number that the statement has seen.
"""

import contextlib
import time

from harness import Cluster, execute, run_reproducer
from history_support import run_node_behind_proxies
from isolation_support import try_execute

SET_VALUE = "SELECT setval('tickets_number_seq', 1000)"
TICKET_COUNT = 3


def sell_tickets(cluster):
    for _ in range(TICKET_COUNT):
        cluster.retry_transaction("INSERT INTO tickets DEFAULT VALUES", replica=2)


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.execute("CREATE TABLE tickets (number bigserial)")
        with run_node_behind_proxies(cluster, "replica-1", "certifier") as proxies:
            with contextlib.closing(cluster.connect(replica=1)) as connection:
                execute(connection, "SET statement_timeout = '2s'")
                proxies.block_traffic()
                _, sql_state = try_execute(connection, "SELECT pg_sleep(3)" if is_control else SET_VALUE)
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
    return (len(set(numbers)) == len(numbers),
            f"the statement got {sql_state}; ticket numbers after the last successful setval: {numbers}")


run_reproducer(reproduce)
