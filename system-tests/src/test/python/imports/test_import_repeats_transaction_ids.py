"""After the documented move to a new cluster, txid_current() returns the ids that the old cluster has stored.

Trigger: an outbox table stores txid_current(), and `import` moves the cluster, as for a new major version. There is no
  fault.
Expected: a later transaction has a higher id, as after pg_upgrade, or the import lists the difference.
Former cause: OfflineImport passes no counters to ClusterSeeder.seedCluster, and source-differences.sql omits this one.
"""

import types

from support.cluster import PASSWORD, Cluster
from support.imports import run_import

INSERT = "INSERT INTO outbox DEFAULT VALUES RETURNING transaction_id"


def test_import_repeats_transaction_ids():
    with (Cluster(replicas=1, dispatchers=1) as source,
          Cluster(replicas=1, dispatchers=1) as target):
        source.execute("CREATE TABLE outbox (transaction_id bigint DEFAULT txid_current())")
        old_ids = [source.execute(INSERT)[0][0] for _ in range(3)]
        address = types.SimpleNamespace(uri=f"postgresql://lazyrep@127.0.0.1:{source.port}/lazyrep")
        exit_code, output = run_import(target, address, environment={"PGPASSWORD": PASSWORD})
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        [(new_id,)] = target.execute(INSERT)
        assert new_id > max(old_ids), f"the first new transaction has the id {new_id}, after the stored ids {old_ids}"
