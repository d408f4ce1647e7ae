"""A read error in one segment of the writeset log halts the certifier, again after each restart.

Trigger: pread of a sealed segment fails with EIO. That is how a bad sector appears, and how btrfs, ZFS and dm-integrity
report a flipped bit.

Effect: the process halts when the background verification or a subscriber reads the segment. The file stays, so a restarted
process halts too, and the cluster runs without that certifier until an operator deletes the file.

An unreadable segment of the Raft log does not halt the process, but the node reopens it every second and never rejoins.

Cause: SegmentFile.readEntries turns only a missing file or a wrong checksum into CorruptFileException.
WritesetStore.verifyNextSegment and readRecords pass any other IOException to WritesetLog.accessStore, whose DiskQueue.submit
throws it on the event loop. ImageDirectory.readBlock handles the same error for a backup. NodeStorage.open likewise replaces
the Raft state only after a CorruptStorageException.
"""

import glob
import os
import subprocess

import pytest

from support.cluster import Cluster
from support.disks import DISK_FAULT_SOURCE, flip_bit
from support.known_issues import known_issue
from support.nodes import get_data_directory, get_process_id, is_node_up, read_log, start_nodes
from support.waiting import wait_until

NODE_ID = "certifier-3"
# The product's own verification reads the first segment after one interval.
SETTINGS = {"certifier.scrub_interval_ms": 3000}
START_COUNT = 3
SEGMENT_PATTERNS = {"writeset_log": "writesets/*.log", "raft_log": "raft/log/*.log"}


def build_read_error_library(cluster):
    """Like the library of support.disks, but the fault outlasts a restart."""
    source = DISK_FAULT_SOURCE.replace('find_fault("unreadable", getpid()', 'find_fault("unreadable", 0')
    library_path = f"{cluster.work_directory}/read_errors.so"
    subprocess.run(["gcc", "-shared", "-fPIC", f'-DFAULT_DIRECTORY="{cluster.work_directory}"', "-o", library_path,
                    "-x", "c", "-"], input=source, text=True, check=True)
    return library_path


def make_unreadable(cluster, segment_path):
    os.link(segment_path, f"{cluster.work_directory}/unreadable-0")


def corrupt_content(cluster, segment_path):
    flip_bit(segment_path, 20)


def check_repair(log_name, damage_segment):
    with Cluster(engine="embedded", replicas=1, certifiers=3, dispatchers=1, settings=SETTINGS) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
        cluster.retry_transaction("INSERT INTO seats VALUES (1)")
        # A stop seals the open segment.
        cluster.run_command("cluster", "stop-node", NODE_ID)
        directory = get_data_directory(cluster, NODE_ID)
        segment_path = min(glob.glob(f"{directory}/{SEGMENT_PATTERNS[log_name]}"))
        damage_segment(cluster, segment_path)
        cluster.environment["LD_PRELOAD"] = build_read_error_library(cluster)

        exit_count = 0
        for _ in range(START_COUNT):
            start_nodes(cluster, NODE_ID)
            if not wait_until(lambda: get_process_id(cluster, NODE_ID) is None, 15):
                break
            exit_count += 1
        errors = [line for line in read_log(cluster, NODE_ID).splitlines() if "a file operation failed" in line]
        assert exit_count == 0, f"{NODE_ID} halted after {exit_count} of {START_COUNT} starts: {errors[-1:]}"
        assert wait_until(lambda: is_node_up(cluster, NODE_ID), 30), cluster.get_node(NODE_ID)["detail"]


@known_issue("(certifier-3 halted after|the log is unusable).*Input/output error")
@pytest.mark.parametrize("log_name", SEGMENT_PATTERNS)
def test_unreadable_segment_is_fetched_again(log_name):
    check_repair(log_name, make_unreadable)


@pytest.mark.parametrize("log_name", SEGMENT_PATTERNS)
def test_control_segment_with_wrong_checksum_is_fetched_again(log_name):
    check_repair(log_name, corrupt_content)
