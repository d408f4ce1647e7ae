"""A rebuild does not copy a damaged replica, and a majority of damaged replicas does not delete the intact one's data.

Trigger: a vacuumed table above 8 MB has no column outside its primary key. One heap page is zeroed on replica-1, and
replica-3 starts with an empty disk. Later the table gets another column, and `verify` runs.

Former causes: the comparison hashed the index instead of the heap, so it passed the copy. The copy and its source then counted
as two witnesses, and the rebuild of the outvoted replica deleted the only data that had all rows.
"""

import glob
import pathlib

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.cluster import Cluster
from support.damaged_tables import PAGE_BYTES
from support.nodes import delete_data, get_data_directory, start_nodes
from support.replicas import execute_on_server
from support.waiting import wait_for_result, wait_until

ROW_COUNT = 250_000
COUNT_ROWS = "SET enable_indexonlyscan = off; SELECT count(*) FROM event_fans WHERE random() >= 0"
IS_ALL_VISIBLE = "SELECT FROM pg_class WHERE relname = 'event_fans' AND relallvisible = relpages AND random() >= 0"


def count_rows(cluster):
    return [cluster.retry_transaction(COUNT_ROWS, replica=replica)[0][0] for replica in (1, 2, 3)]


def vacuum_table(cluster):
    cluster.retry_transaction("VACUUM ANALYZE event_fans")
    return cluster.retry_transaction(IS_ALL_VISIBLE, replica=1)


def count_after_repair(is_disk_replaced):
    # An empty replica copies a peer only if the log is truncated. Both base backups precede the damage.
    with Cluster(replicas=3, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS) as cluster:
        cluster.retry_transaction("CREATE TABLE event_fans (event_id bigint, fan_id bigint, PRIMARY KEY (event_id, fan_id))")
        cluster.retry_transaction(f"INSERT INTO event_fans SELECT n / 1000, n FROM generate_series(1, {ROW_COUNT}) n", replica=2)
        count_rows(cluster)
        if not truncate_log(cluster):
            raise RuntimeError("the certifiers took no base backup")
        wait_for_result(lambda: vacuum_table(cluster), "a VACUUM that marks all pages as visible")
        [(relative_path, page_index)] = cluster.retry_transaction("""SELECT pg_relation_filepath('event_fans'),
            min((ctid::text::point)[0])::int FROM event_fans WHERE event_id = 100""", replica=1)
        cluster.run_command("cluster", "stop-node", "replica-1")
        with open(f"{get_data_directory(cluster, 'replica-1')}/engine/data/{relative_path}", "r+b") as file:
            file.seek(page_index * PAGE_BYTES)
            file.write(bytes(PAGE_BYTES))
        start_nodes(cluster, "replica-1")
        cluster.wait_for_replica(1)
        if is_disk_replaced:
            cluster.run_command("cluster", "stop-node", "replica-3")
            delete_data(cluster, "replica-3")
            cluster.run_command("cluster", "up")
        cluster.retry_transaction("ALTER TABLE event_fans ADD note text")
        cluster.run_command("verify", check=False)
        wait_until(lambda: cluster.run_command("verify", check=False).returncode == 0, 120, 2)
        return count_rows(cluster)


def test_rows_survive_rebuild_and_verify():
    assert count_after_repair(is_disk_replaced=True) == [ROW_COUNT] * 3


def test_outvoted_replica_keeps_its_data():
    with Cluster(replicas=3, dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        cluster.retry_transaction("CREATE TABLE sales (seat int PRIMARY KEY, buyer text)")
        cluster.retry_transaction("INSERT INTO sales VALUES (1, 'only-copy')")
        [(relative_path,)] = cluster.retry_transaction("SELECT pg_relation_filepath('sales')", replica=2)
        for replica in (1, 3):
            cluster.retry_transaction("SELECT random() FROM sales", replica=replica)
            execute_on_server(cluster, f"replica-{replica}", """SET TRANSACTION READ WRITE;
                SET session_replication_role = replica; DELETE FROM public.sales; COMMIT""")
        execute_on_server(cluster, "replica-2", "CHECKPOINT")

        assert "replica-2 is out of service" in cluster.run_command("verify", check=False).stdout
        cluster.run_command("verify")
        paths = glob.glob(f"{get_data_directory(cluster, 'replica-2')}/other-history-*/engine/data/{relative_path}")
        assert [b"only-copy" in pathlib.Path(path).read_bytes() for path in paths] == [True]


def test_control_without_replaced_disk():
    assert count_after_repair(is_disk_replaced=False) == [ROW_COUNT] * 3
