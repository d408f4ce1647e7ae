"""An outdated visibility map shows no sold seat as free after a restore, or after a comparison of its replica.

Trigger: the disk of replica-1 loses one write, of a page of a table's visibility map. The old page has a valid checksum.
A client then sells another seat of the same heap page.

Former cause: nothing read the `_vm` forks. The heap page lacks PD_ALL_VISIBLE, so no later write clears its bit, and an
index-only scan returns its dead rows.
"""

import pathlib
import re

from support.backups import FREQUENT_BACKUP_SETTINGS, trigger_backup
from support.cluster import Cluster
from support.nodes import read_log
from support.replicas import flush_table, read_replicas
from support.waiting import wait_for_result

SCHEMA = """
    CREATE TABLE seats (id int PRIMARY KEY, buyer text) WITH (autovacuum_enabled = off);
    CREATE INDEX free_seats ON seats (id) WHERE buyer IS NULL;
    INSERT INTO seats SELECT id, CASE WHEN id > 3 THEN 'fan' END FROM generate_series(1, 12000) id"""
FREE_SEATS = "SELECT id FROM seats WHERE buyer IS NULL ORDER BY id"


def try_mark_all_visible(cluster):
    cluster.retry_transaction("VACUUM (ANALYZE) seats")
    return cluster.retry_transaction(
        "SELECT FROM pg_class WHERE relname = 'seats' AND relallvisible = relpages AND random() >= 0", replica=1)


def try_back_up_first_replica(cluster):
    assert trigger_backup(cluster), "no base backup was stored"
    return re.findall(r"taking backup \S+ from (\S+)", read_log(cluster, "certifier-1"))[-1] == "replica-1"


def check_restored_seats(loses_write):
    with Cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS) as cluster:
        cluster.retry_transaction(SCHEMA)
        wait_for_result(lambda: try_mark_all_visible(cluster), "a VACUUM that marks all pages as visible")
        map_path = pathlib.Path(flush_table(cluster, "replica-1", "public.seats") + "_vm")
        old_content = map_path.read_bytes()
        cluster.retry_transaction("UPDATE seats SET buyer = 'first' WHERE id = 1")
        cluster.retry_transaction("SELECT count(buyer), random() FROM seats", replica=1)
        cluster.run_command("cluster", "stop-node", "replica-1")
        if loses_write:
            map_path.write_bytes(old_content)
        cluster.run_command("cluster", "up")
        wait_for_result(lambda: try_back_up_first_replica(cluster), "a base backup of replica-1")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.retry_transaction("UPDATE seats SET buyer = 'second' WHERE id = 2")
        assert read_replicas(cluster, FREE_SEATS + ", random()") == {1: [(3,)], 2: [(3,)]}, "after the backup's comparison"
        assert ("visibility map" in read_log(cluster, "replica-1")) == loses_write
        cluster.run_command("cluster", "down")

        with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as restored:
            restored.run_command("restore", "--from", backup_directory, "--work-directory", restored.work_directory)
            restored.retry_transaction("UPDATE seats SET buyer = 'second' WHERE id = 2")
            rows_by_replica = read_replicas(restored, FREE_SEATS)
            exit_code = restored.run_command("verify", check=False).returncode
            assert rows_by_replica == {1: [(3,)], 2: [(3,)]}, (
                f"free seats by replica after the sale of 1 and 2: {rows_by_replica}; verify exited with {exit_code}")


def test_backup_stores_outdated_visibility_map():
    check_restored_seats(loses_write=True)


def test_control_without_lost_write():
    check_restored_seats(loses_write=False)
