"""The server of a change stream holds the text of one value at a time.

Trigger: one transaction inserts 50 rows with a small value whose text has 13 MB. The stream's backend took 1,430 MB.
Cause: ValueFormatter had the server compute all 50 texts in one row, and applied the limits afterwards.
"""

import pathlib
import re

import pytest

from support.change_stream import Consumer, create_slot, publish_all_tables
from support.nodes import get_data_directory

MAX_BACKEND_MEGABYTES = 500

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def get_peak_backend_megabytes(cluster):
    process_id = pathlib.Path(f"{get_data_directory(cluster, 'replica-1')}/engine/data/postmaster.pid").read_text().split()[0]
    child_ids = pathlib.Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
    statuses = [pathlib.Path(f"/proc/{child_id}/status").read_text() for child_id in child_ids]
    return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 for status in statuses)


def check_backend_memory(cluster, row_count):
    publish_all_tables(cluster, "CREATE TABLE samples (id int PRIMARY KEY, numbers numeric[])")
    create_slot(cluster)
    cluster.retry_transaction(
        f"INSERT INTO samples SELECT i, array_fill(1e131000, '{{100}}') FROM generate_series(1, {row_count}) i")
    with Consumer(cluster) as consumer:
        # Begin, Relation and the first row.
        for _ in range(3):
            consumer.read_message(None)
        megabytes = get_peak_backend_megabytes(cluster)
    assert megabytes < MAX_BACKEND_MEGABYTES, f"a backend took {megabytes} MB for rows with 13 MB of text"


def test_backend_memory_is_bounded(cluster):
    check_backend_memory(cluster, 50)


def test_control_one_row(cluster):
    check_backend_memory(cluster, 1)
