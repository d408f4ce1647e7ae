"""After a failed restore and a second one to an earlier version, a sequence later starts again.

Trigger: the first restore replays a DROP TABLE, and then fails at a missing log file. The second restores the version
  before that DROP into the same cluster, which later drops 1,100 unrelated sequences.
Expected: the restored table's serial column continues.
Former cause: the staging engine of the first restore reported the drop of the counter to the new cluster's certifiers,
  which deleted the counter after 1,024 later drops.
"""

import contextlib
import glob
import os

from support.cluster import Cluster
from support.sql import retry_transaction


def drop_sequences(connection, schema, sequence_count):
    retry_transaction(connection, f"CREATE SCHEMA {schema}")
    for first_index in range(0, sequence_count, 100):
        retry_transaction(connection, ";".join(
            f"CREATE SEQUENCE {schema}.ticket_{index}" for index in range(first_index, first_index + 100)))
    retry_transaction(connection, f"DROP SCHEMA {schema} CASCADE")


def test_repeated_restore_resets_sequence():
    with Cluster(engine="embedded", replicas=1, dispatchers=1) as source:
        backup_directory = f"{source.work_directory}/backup"
        source.retry_transaction("CREATE TABLE orders (id serial, seat int)")
        source.retry_transaction("INSERT INTO orders (seat) VALUES (1), (2), (3)")
        version = source.get_committed_version()
        source.retry_transaction("DROP TABLE orders")
        for index in range(2):
            source.retry_transaction(f"CREATE TABLE later_{index} (id int)")
            source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        os.remove(max(glob.glob(f"{backup_directory}/log/*")))
        with Cluster(engine="embedded", replicas=1, dispatchers=1) as target:
            restore = ("restore", "--from", backup_directory, f"--work-directory={target.work_directory}")
            if target.run_command(*restore, check=False).returncode == 0:
                raise RuntimeError("the restore succeeded without its last log file")
            target.run_command(*restore, f"--version={version}")
            with contextlib.closing(target.connect_with_retry()) as connection:
                # A drop deletes the counters of earlier ones.
                drop_sequences(connection, "first_shop", 1100)
                drop_sequences(connection, "second_shop", 100)
                retry_transaction(connection, "CREATE TABLE marker (id int)")
                [(order_id,)] = retry_transaction(connection, "INSERT INTO orders (seat) VALUES (4) RETURNING id")
    assert order_id > 3, f"the order after the restored ids 1 to 3 has id {order_id}"
