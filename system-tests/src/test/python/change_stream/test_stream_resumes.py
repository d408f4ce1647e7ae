"""A stream continues without a gap or a duplicate, also inside a large transaction, and never delays a commit."""

import pytest

from support.change_stream import Consumer, create_slot, get_end_lsn, publish_all_tables, read_rows, wait_until_inactive
from support.nodes import get_process_id, kill_nodes, read_log
from support.processes import pause_processes
from support.waiting import wait_for_result

SCHEMA = "CREATE TABLE items (id int PRIMARY KEY, payload text); CREATE TABLE markers (id int PRIMARY KEY)"
ROW_COUNT = 80_000
# 80 MB as messages, which exceeds the buffers of the sockets, and little in the log.
LARGE_INSERTION = f"INSERT INTO items SELECT i, repeat('x', 1000) FROM generate_series(1, {ROW_COUNT}) i"


def list_ids(changes):
    return [int(change[2]["N"][0]) for change in changes]


@pytest.mark.cluster(replicas=3, dispatchers=1, settings={"postgres.shared_buffers_mb": 64})
def test_other_replica_continues_transaction(cluster):
    publish_all_tables(cluster, SCHEMA)
    create_slot(cluster)
    with Consumer(cluster) as consumer:
        # The consumer reads nothing yet, so the stream stops inside the transaction.
        cluster.retry_transaction(LARGE_INSERTION)
        cluster.retry_transaction("INSERT INTO markers VALUES (0)")
        wait_for_result(lambda: cluster.execute(
            "SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"), "a blocked stream")
        kill_nodes(cluster, "replica-3")
        transactions = consumer.read_transactions(get_end_lsn(cluster))

        assert "a change stream leaves replica-3" in read_log(cluster, "dispatcher-1")
        assert [list_ids(changes) for changes in transactions] == [list(range(1, ROW_COUNT + 1)), [0]]
        assert len(set(consumer.change_lsns)) == ROW_COUNT + 1

        with pause_processes([get_process_id(cluster, "replica-1"), get_process_id(cluster, "replica-2")]):
            wait_for_result(lambda: read_log(cluster, "dispatcher-1").count("it does not answer"), "the stream's timeout")
        cluster.retry_transaction("INSERT INTO markers VALUES (1)")
        assert list_ids(consumer.read_transaction()) == [1]


@pytest.mark.cluster(replicas=1, dispatchers=2)
def test_stream_starts_at_any_position(cluster):
    publish_all_tables(cluster, SCHEMA)
    create_slot(cluster)
    first_lsn = get_end_lsn(cluster)
    cluster.retry_transaction("INSERT INTO items SELECT i, md5(i::text) FROM generate_series(1, 30000) i")
    commit_version = cluster.get_committed_version() - 1
    for marker in 1, 2:
        cluster.retry_transaction(f"INSERT INTO markers VALUES ({marker})")

    # This start is between the last part and the commit record.
    start_lsn = (commit_version << 16) - 1
    assert start_lsn > first_lsn + (2 << 16)
    assert [len(rows) for rows in read_rows(cluster, start_lsn=start_lsn)] == [30000, 1, 1]

    wait_until_inactive(cluster)
    with Consumer(cluster) as consumer:
        assert len(consumer.read_transaction()) == 30000
        assert list_ids(consumer.read_transaction()) == [1]
        consumer.confirm_commits()
        wait_for_result(lambda: cluster.execute(
            "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn - '0/0' = %s", (consumer.commit_lsn,)),
            "the confirmation")
        kill_nodes(cluster, "dispatcher-1")
    wait_for_result(lambda: cluster.execute("SELECT FROM pg_replication_slots WHERE NOT active", dispatcher=2), "the release")
    with Consumer(cluster, dispatcher=2) as consumer:
        assert list_ids(consumer.read_transaction()) == [2]
