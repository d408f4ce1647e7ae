"""A replica that was down during REINDEX CONCURRENTLY binds a foreign key to another index.

Trigger: a column has two unique indexes. REINDEX INDEX CONCURRENTLY of the first runs while replica-2 is stopped. After
  its return, a foreign key to that column is added.
Expected: both replicas have the same definitions.
Former cause: REINDEX CONCURRENTLY runs outside the log (IndexChange.runBuildPhase) and gives the index a new OID.
  PostgreSQL picks the first matching index in OID order, and apply_ddl (apply.sql) replays only the text.
"""

import pytest

from support.replicas import read_replicas
from support.sql import execute

BOUND_INDEX = "SELECT conindid::regclass::text FROM pg_constraint WHERE conname = 'orders_email_fkey'"


@pytest.mark.cluster(dispatchers=1)
def test_reindex_order_diverges(cluster):
    connection = cluster.connect(replica=1)
    execute(connection, """
        CREATE TABLE fans (id int PRIMARY KEY, email text);
        CREATE UNIQUE INDEX fans_email ON fans (email);
        CREATE UNIQUE INDEX fans_login ON fans (email)""")
    read_replicas(cluster, "SELECT id FROM fans")
    cluster.run_command("cluster", "stop-node", "replica-2")
    execute(cluster.connect(), "REINDEX INDEX CONCURRENTLY fans_email")
    cluster.run_command("cluster", "start-node", "replica-2")
    execute(connection, "CREATE TABLE orders (email text REFERENCES fans (email))")
    bound_indexes = read_replicas(cluster, BOUND_INDEX)
    if None in bound_indexes.values():
        raise RuntimeError(f"a replica does not serve: {bound_indexes}")
    verify_code = cluster.run_command("verify", check=False).returncode
    assert bound_indexes[1] == bound_indexes[2], (
        f"index of the foreign key by replica: {bound_indexes}; verify exited with {verify_code}")
