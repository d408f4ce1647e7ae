"""At READ COMMITTED, now() must precede the statements that its transaction has already run.

Trigger: no fault. A job runs BEGIN, reads the new sales, and stores now() as the time up to which it has read. If a sale
  that begins and commits after the read had an earlier time than that, the next run would skip it too.
Former cause: the leading reads ran as transactions of their own. The backend's transaction, and so now(), started with the
  first other statement.
"""

import time

import pytest

from support.sql import execute
from support.waiting import wait_for_result
from support.wire import WireConnection

READ_NEW_SALES = "SELECT id FROM sales WHERE sold_at > (SELECT read_until FROM progress)"
WARM_UP_COUNT = 10
SLEEPER_COUNT = 6


def check_job_reads_every_sale(cluster):
    cluster.retry_transaction("""
        CREATE TABLE sales (id int PRIMARY KEY, sold_at timestamptz DEFAULT now());
        CREATE TABLE progress (job int PRIMARY KEY, read_until timestamptz);
        INSERT INTO progress VALUES (1, now())""")
    job = cluster.connect()
    for _ in range(WARM_UP_COUNT):
        execute(job, READ_NEW_SALES)
        time.sleep(0.1)
    execute(job, "BEGIN ISOLATION LEVEL READ COMMITTED")
    sales = execute(job, READ_NEW_SALES)
    cluster.execute("INSERT INTO sales VALUES (1)")
    execute(job, "UPDATE progress SET read_until = now()")
    execute(job, "COMMIT")
    sales += execute(job, READ_NEW_SALES)
    assert sales == [(1,)], f"two runs of the job have read the sales {sales}, expected [(1,)]"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_now_follows_detached_read(cluster):
    check_job_reads_every_sale(cluster)


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_now_precedes_first_read_at_loaded_home(cluster):
    cluster.retry_transaction("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT random(); COMMIT")
    sleepers = [WireConnection(cluster.port) for _ in range(SLEEPER_COUNT)]
    for sleeper in sleepers:
        sleeper.send_query("SELECT pg_sleep(600)")
    wait_for_result(
        lambda: cluster.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == [(SLEEPER_COUNT,)],
        "the load on the home")
    check_job_reads_every_sale(cluster)
