"""A brief step of the leader's wall clock invalidates every slot that has an unconfirmed commit.

Trigger: the wall clock of the leading certifier is wrong by two days for 3 s, and is then corrected. It is either ahead while
a slot has an unconfirmed commit, or behind while such a commit is made, as after a boot with a wrong hardware clock.

Effect: the consumer, which is seconds behind, gets 55000 for good, and needs a new slot and a full copy.

Cause: ClientService.recordTime (certifier) logs the leader's wall clock, and SlotTable.expireSlots compares two such
readings.
"""

import glob
import pathlib
import time

import pytest

from support.change_stream import create_slot, find_stream_error, publish_all_tables
from support.clock import set_clock_offset
from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import kill_nodes, start_nodes

TWO_DAYS_SECONDS = 2 * 86_400


def find_error_after_step(offset_seconds):
    with Cluster(replicas=1, dispatchers=1) as cluster:
        clock_path = pathlib.Path(cluster.work_directory) / "clock"
        set_clock_offset(clock_path, 0)
        environment = cluster.environment
        cluster.environment = environment | dict(
            LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME_TIMESTAMP_FILE=str(clock_path),
            FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
        kill_nodes(cluster, "certifier-1")
        start_nodes(cluster, "certifier-1")
        cluster.environment = environment
        publish_all_tables(cluster, "CREATE TABLE seats (id int PRIMARY KEY)")
        create_slot(cluster)
        if offset_seconds > 0:
            cluster.retry_transaction("INSERT INTO seats VALUES (1)")
            time.sleep(2)
        set_clock_offset(clock_path, offset_seconds)
        time.sleep(3)
        cluster.retry_transaction("INSERT INTO seats VALUES (2)")
        time.sleep(2)
        set_clock_offset(clock_path, 0)
        time.sleep(3)
        cluster.retry_transaction("INSERT INTO seats VALUES (3)")
        error = find_stream_error(cluster)
        return error and f"{error.pgcode} {error}"


@known_issue("assert '55000 can no longer get changes")
@pytest.mark.parametrize("offset_seconds", [TWO_DAYS_SECONDS, -TWO_DAYS_SECONDS])
def test_slot_survives_clock_step(offset_seconds):
    assert find_error_after_step(offset_seconds) is None


def test_control_with_small_step():
    assert find_error_after_step(60) is None
