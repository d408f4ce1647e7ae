#!/usr/bin/python3
"""After the documented move to a new cluster, txid_current() returns the ids that the old cluster has stored.

Class: wrong answer. Promises: S28 (`txid_current()` is unique and rises), O33, O23.
Trigger: an outbox table stores txid_current(), and `import` moves the cluster, as for a new major version.
  There is no fault. The control moves it with `backup` and `restore`.
Expected: a later transaction has a higher id, as after pg_upgrade, or the import lists the difference.
Actual: the ids start at 2^40 again. A consumer that reads the ids above its last one misses the new rows, and a
  query for the rows of the current transaction also returns those of an old one.
Cause: OfflineImport passes no counters to ClusterSeeder.seedCluster, and source-differences.sql omits this one.
"""

import types

from adoption_support import run_import
from harness import PASSWORD, Cluster, run_reproducer

INSERT = "INSERT INTO outbox DEFAULT VALUES RETURNING transaction_id"


def reproduce(launcher, port, is_control):
    with (Cluster(launcher, port, replicas=1, dispatchers=1) as source,
          Cluster(launcher, port + 200, replicas=1, dispatchers=1) as target):
        source.execute("CREATE TABLE outbox (transaction_id bigint DEFAULT txid_current())")
        old_ids = [source.execute(INSERT)[0][0] for _ in range(3)]
        if is_control:
            backup_directory = f"{source.work_directory}/backup"
            source.run_command("backup", "--to", backup_directory)
            target.run_command("restore", "--from", backup_directory, f"--work-directory={target.work_directory}")
        else:
            address = types.SimpleNamespace(uri=f"postgresql://lazyrep@127.0.0.1:{port}/lazyrep")
            exit_code, output = run_import(target, address, environment={"PGPASSWORD": PASSWORD})
            if exit_code != 0:
                raise RuntimeError(f"import exited with {exit_code}: {output}")
        [(new_id,)] = target.execute(INSERT)
        return new_id > max(old_ids), f"the first new transaction has the id {new_id}, after the stored ids {old_ids}"


run_reproducer(reproduce)
