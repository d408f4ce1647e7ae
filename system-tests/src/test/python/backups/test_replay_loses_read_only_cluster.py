"""The log lacks the index that CLUSTER ... USING records in a read-only transaction.

Trigger: CLUSTER seats USING seats_pkey in a read-only transaction, while replica-2 is stopped. That replica then
  replays the log, as `restore` does.
Expected: the statement is refused, or both replicas have the same pg_index.indisclustered.
Former cause: the hidden DDL of ClusteredIndex ignores read_only_sql_transaction and insufficient_privilege.
"""

import psycopg2
import pytest

QUERY = "SELECT indisclustered FROM pg_index WHERE indrelid = 'seats'::regclass"


@pytest.mark.cluster(dispatchers=1)
def test_replay_loses_read_only_cluster(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY)")
    cluster.run_command("cluster", "stop-node", "replica-2")
    try:
        cluster.execute("BEGIN READ ONLY; CLUSTER seats USING seats_pkey; COMMIT")
    except (psycopg2.errors.ReadOnlySqlTransaction, psycopg2.NotSupportedError):
        return
    cluster.run_command("cluster", "up")
    states = [cluster.execute(QUERY, replica=replica)[0][0] for replica in (1, 2)]
    assert states == [True, True], f"indisclustered by replica is {states}, expected [True, True]"
