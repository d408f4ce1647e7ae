"""A rebuild that meets one transient error on its source never ends, also after the error is gone.

Requires root, for a tmpfs.
Trigger: the disk of replica-1 is full for some seconds while replica-2, whose disk was replaced, copies it. The space
  is then freed. The certifier holds an intact backup all the time. The environment variable ENGINE selects the engine
  (default postgres).
Expected: replica-2 is rebuilt, from replica-1 or from the backup.
Former cause: ImageSession.endBaseCopy and completeManifest cache their failed futures, and the image stays open.
  Rebuilder.obtainImage always resumes a partial copy whose source still offers the image, and each attempt cancels the
  expiration in ImageService.Peer.attachSession.
"""

import concurrent.futures
import os
import signal
import time

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.cluster import Cluster
from support.disks import fill_disk, mount_small_disk
from support.nodes import delete_data, get_data_directory, get_process_id, is_node_up, kill_nodes, read_log, start_nodes
from support.waiting import wait_until

INTERRUPTION_TEXT = "the rebuild was interrupted"


def fill_disk_during_copy(cluster):
    """Pauses replica-2 briefly, because the copy of a small database is faster than `fill_disk`."""
    image_directory = f"{get_data_directory(cluster, 'replica-2')}/rebuild-image"
    if not wait_until(lambda: os.path.exists(image_directory), 60, 0.002):
        raise RuntimeError("replica-2 has not started a copy after 60 s")
    process_id = get_process_id(cluster, "replica-2")
    os.kill(process_id, signal.SIGSTOP)
    try:
        return fill_disk(cluster, "replica-1")
    finally:
        os.kill(process_id, signal.SIGCONT)


def test_rebuild_repeats_failed_image():
    engine = os.environ.get("ENGINE", "postgres")
    with (Cluster(engine=engine, dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS) as cluster,
          mount_small_disk(cluster, "replica-1", 250)):
        cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.execute("INSERT INTO seats VALUES (1)")
        if not truncate_log(cluster):
            raise RuntimeError("no base backup was stored")
        kill_nodes(cluster, "replica-2")
        delete_data(cluster, "replica-2")

        # An embedded image has no base files, so its copy is too short to interrupt.
        filler_path = fill_disk(cluster, "replica-1") if engine == "embedded" else None
        # The copy can end before `start-node` returns.
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            start = executor.submit(start_nodes, cluster, "replica-2")
            if engine == "postgres":
                filler_path = fill_disk_during_copy(cluster)
            start.result()
        wait_until(lambda: INTERRUPTION_TEXT in read_log(cluster, "replica-2") or is_node_up(cluster, "replica-2"), 40)
        if filler_path:
            os.remove(filler_path)

        start_time = time.monotonic()
        if wait_until(lambda: is_node_up(cluster, "replica-2"), 80):
            rows = cluster.retry_transaction("SELECT id FROM seats", replica=2)
            assert rows == [(1,)], f"replica-2 is up after {time.monotonic() - start_time:.0f} s with rows={rows}"
            return
        pytest.fail(f"replica-2 is not up 80 s after the space was freed; "
                    f"attempt_count={read_log(cluster, 'replica-2').count(INTERRUPTION_TEXT)}, "
                    f"replica-1 is {cluster.get_node('replica-1')['state']}, "
                    f"detail={cluster.get_node('replica-2')['detail']}")
