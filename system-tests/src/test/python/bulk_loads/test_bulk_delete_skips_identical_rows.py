"""A large transaction deletes the same number of identical rows on every replica, while others change such rows.

Trigger: a table without a primary key has identical rows, such as unsold standing tickets. At READ COMMITTED, a large transaction
deletes some of them, and nothing else commits before its COMMIT starts. During that COMMIT, buyers take other such rows.
Native locks tell identical rows apart, but replicas do not: the early apply and the applier both choose the lowest ctids.
"""

import concurrent.futures
import contextlib
import time

import pytest

from support.cluster import Cluster
from support.sql import execute, execute_all, retry_transaction

PAST_TICKET_COUNT = 300_000
UNSOLD_COUNT = 400
WITHDRAWN_COUNT = 200
MAX_SALE_COUNT = 100
SALE_DELAYS_SECONDS = (0.3, 0.6, 0.15, 1.0)
SCHEMA = """
    DROP TABLE IF EXISTS tickets;
    CREATE TABLE tickets ({key} event_id int, holder text)"""
ROWS = f"""
    INSERT INTO tickets (event_id) SELECT -g FROM generate_series(1, {PAST_TICKET_COUNT}) g
    UNION ALL SELECT 7 FROM generate_series(1, {UNSOLD_COUNT})"""
CLEAN_UP = f"""
    DELETE FROM tickets WHERE event_id < 0
    OR ctid IN (SELECT ctid FROM tickets WHERE event_id = 7 AND holder IS NULL LIMIT {WITHDRAWN_COUNT})"""
SELL = """
    UPDATE tickets SET holder = 'fan'
    WHERE ctid = (SELECT ctid FROM tickets WHERE event_id = 7 AND holder IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED)"""
COUNT_UNSOLD = "SELECT count(*) FROM tickets WHERE holder IS NULL"


@pytest.fixture(scope="module")
def running_cluster():
    with Cluster(replicas=2) as cluster:
        cluster.retry_transaction("ALTER DATABASE lazyrep SET default_transaction_isolation = 'read committed'")
        yield cluster


def count_unsold_tickets(cluster):
    return [cluster.retry_transaction(COUNT_UNSOLD, replica=replica)[0][0] for replica in (1, 2)]


def check_sales_during_commit(cluster, key, delay_seconds):
    with contextlib.closing(cluster.connect()) as job, contextlib.closing(cluster.connect(dispatcher=2)) as buyer, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        retry_transaction(job, SCHEMA.format(key=key))
        retry_transaction(job, ROWS)
        count_unsold_tickets(cluster)
        time.sleep(1)
        execute_all(job, "BEGIN", CLEAN_UP)
        commit = executor.submit(execute, job, "COMMIT")
        time.sleep(delay_seconds)
        sale_count = 0
        while not commit.done() and sale_count < MAX_SALE_COUNT:
            sale_count += retry_transaction(buyer, SELL)
        commit.result()
    expected_count = UNSOLD_COUNT - WITHDRAWN_COUNT - sale_count
    counts = count_unsold_tickets(cluster)
    assert counts == [expected_count] * 2, f"unsold by replica after {sale_count} sales: {counts}, expected {expected_count}"


def test_replicas_have_equal_unsold_tickets(running_cluster):
    for delay_seconds in SALE_DELAYS_SECONDS:
        check_sales_during_commit(running_cluster, "", delay_seconds)


def test_control_with_primary_key(running_cluster):
    for delay_seconds in SALE_DELAYS_SECONDS[:2]:
        check_sales_during_commit(running_cluster, "id serial PRIMARY KEY,", delay_seconds)
