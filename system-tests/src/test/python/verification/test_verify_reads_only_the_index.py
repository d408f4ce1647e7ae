"""`verify` and the comparison of a base backup find lost rows in a large table whose columns are all in its primary key.

Trigger: a table above 8 MB has no column outside its primary key's index, as a join table has, and has been vacuumed. One
replica's disk zeroes a heap page of it, or loses a write of one.

Former cause: the key ranges were read with an index-only scan, so the checksum was that of the index. `verify` exited with 0,
and the certifiers stored the damaged replica's files as a compared base backup.
"""

from support.cluster import Cluster
from support.nodes import get_metric
from support.replicas import flush_table
from support.waiting import wait_for_result

PAGE_BYTES = 8192
ROW_COUNT = 250_000
COUNT_ROWS = "SET enable_indexonlyscan = off; SELECT count(*) FROM event_fans WHERE random() >= 0"


def create_table(cluster, further_columns):
    cluster.retry_transaction(
        f"CREATE TABLE event_fans (event_id bigint, fan_id bigint, {further_columns} PRIMARY KEY (event_id, fan_id))")
    # The replica that runs a transaction keeps dead copies of its rows.
    cluster.retry_transaction(f"INSERT INTO event_fans SELECT n / 1000, n FROM generate_series(1, {ROW_COUNT}) n", replica=2)


def vacuum_table(cluster):
    """Does what autovacuum does after a while, and returns the path of the table's file on replica-1."""
    for replica in range(1, cluster.replica_count + 1):
        cluster.retry_transaction(COUNT_ROWS, replica=replica)

    def is_all_visible():
        cluster.retry_transaction("VACUUM ANALYZE event_fans")
        return cluster.retry_transaction(
            "SELECT FROM pg_class WHERE relname = 'event_fans' AND relallvisible = relpages AND random() >= 0", replica=1)

    wait_for_result(is_all_visible, "a VACUUM that marks all pages as visible")
    return flush_table(cluster, "replica-1", "public.event_fans")


def find_page_index(cluster, event_id):
    return cluster.retry_transaction(
        "SELECT min((ctid::text::point)[0])::int FROM event_fans WHERE event_id = %s", (event_id,), replica=1)[0][0]


def overwrite_page(cluster, path, page_index, content):
    cluster.run_command("cluster", "stop-node", "replica-1")
    with open(path, "r+b") as file:
        file.seek(page_index * PAGE_BYTES)
        file.write(content)
    cluster.run_command("cluster", "up")


def verify_after_zeroed_page(further_columns):
    with Cluster(replicas=3, dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        create_table(cluster, further_columns)
        overwrite_page(cluster, vacuum_table(cluster), find_page_index(cluster, 100), bytes(PAGE_BYTES))
        row_counts = [cluster.retry_transaction(COUNT_ROWS, replica=replica)[0][0] for replica in (1, 2, 3)]
        if not row_counts[0] < row_counts[1] == row_counts[2] == ROW_COUNT:
            raise RuntimeError(f"expected that only replica-1 lacks rows, got {row_counts}")
        result = cluster.run_command("verify", "--no-rebuild", check=False)
        assert result.returncode == 1, f"rows by replica: {row_counts}, and verify printed: {result.stdout}"


def test_verify_reports_zeroed_page():
    verify_after_zeroed_page("")


def test_control_with_column_outside_key():
    verify_after_zeroed_page("note text,")


def test_backup_after_lost_write_has_all_rows():
    # backup.interval_kb only selects the moment of the base backup.
    settings = {"postgres.shared_buffers_mb": 64, "backup.interval_kb": 1_000_000, "backup.interval_percent": 0}
    with Cluster(replicas=3, dispatchers=1, settings=settings) as cluster:
        create_table(cluster, "")
        path = vacuum_table(cluster)
        with open(path, "rb") as file:
            old_content = file.read()
        cluster.retry_transaction("INSERT INTO event_fans SELECT 9999, generate_series(1, 5)", replica=2)
        vacuum_table(cluster)
        page_index = find_page_index(cluster, 9999)
        overwrite_page(cluster, path, page_index, old_content[page_index * PAGE_BYTES:][:PAGE_BYTES])
        if cluster.retry_transaction(COUNT_ROWS, replica=1) != [(ROW_COUNT,)]:
            raise RuntimeError("replica-1 has not lost the write")

        cluster.run_command("cluster", "stop-node", "certifier-1")
        cluster.run_command("cluster", "up", "--set=backup.interval_kb=256")
        wait_for_result(lambda: get_metric(cluster, "certifier-1", "certifier_retained_version") > 1, "a base backup")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as restored:
            restored.run_command("restore", "--from", backup_directory)
            rows = restored.retry_transaction("SELECT count(*) FROM event_fans WHERE event_id = 9999")
            assert rows == [(5,)], f"the restored cluster has {rows[0][0]} of 5 acknowledged rows"
