"""Identity values stay unique, and rise in each session, while replicas and certifiers are killed and restarted.

The table has no unique index that would reject a duplicate. The check includes the values of transactions that roll
back, because a client can have stored them elsewhere.
"""

import collections
import concurrent.futures
import contextlib
import random
import threading

import psycopg2
import pytest

from support.nodes import delete_data, get_leader_id, kill_nodes, start_nodes
from support.sql import RETRYABLE_SQLSTATES, execute
from support.waiting import wait_for_result

CLIENT_COUNT = 6
COMMITS_PER_PHASE = 20
# 08007 is an unknown outcome, and psycopg2 has no SQLSTATE for a lost connection.
FAULT_SQLSTATES = (*RETRYABLE_SQLSTATES, "08007", None)
SCHEMA = """
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY, parent_id int CHECK (parent_id > 0));
CREATE FUNCTION add_parent() RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  new_id int;
BEGIN
  BEGIN
    INSERT INTO orders (parent_id) VALUES (0);
  EXCEPTION WHEN check_violation THEN
    NULL;
  END;
  INSERT INTO orders DEFAULT VALUES RETURNING id INTO new_id;
  RETURN new_id;
END $$"""
# Each returns the ids of the rows that it inserts, in the order of their draws.
INSERTS = [
    "INSERT INTO orders DEFAULT VALUES RETURNING id",
    "INSERT INTO orders (parent_id) SELECT NULL FROM generate_series(1, 12) RETURNING id",
    "INSERT INTO orders (parent_id) VALUES (add_parent()) RETURNING id, parent_id",
    "WITH parent AS (INSERT INTO orders DEFAULT VALUES RETURNING id)"
    " INSERT INTO orders (parent_id) VALUES ((TABLE parent)) RETURNING id, parent_id",
    "INSERT INTO orders OVERRIDING SYSTEM VALUE VALUES (nextval('orders_id_seq')) RETURNING id",
]


class Workload:
    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.ids_by_session = []
        self.ids_by_commit = []

    def run_client(self, seed):
        generator = random.Random(seed)
        while not self.stop_event.is_set():
            with contextlib.closing(self.cluster.connect_with_retry(dispatcher=1 + seed % 2)) as connection:
                session_ids = []
                self.ids_by_session.append(session_ids)
                while not (self.stop_event.is_set() or connection.closed):
                    self.run_transaction(connection, generator, session_ids)

    def run_transaction(self, connection, generator, session_ids):
        ending = generator.choice((None, "COMMIT", "ROLLBACK"))
        try:
            execute(connection, f"ROLLBACK; SET lazyrep.replica = 'replica-{generator.randint(1, 3)}'"
                    if generator.random() < 0.3 else "ROLLBACK; RESET lazyrep.replica")
            if ending:
                execute(connection, "BEGIN")
            ids = [value for row in execute(connection, generator.choice(INSERTS)) for value in row]
            session_ids += ids
            if ending:
                execute(connection, ending)
            if ending != "ROLLBACK":
                self.ids_by_commit.append(ids)
        except psycopg2.Error as error:
            if error.pgcode not in FAULT_SQLSTATES:
                raise

    def wait_for_commits(self, clients):
        expected_count = len(self.ids_by_commit) + COMMITS_PER_PHASE
        wait_for_result(lambda: len(self.ids_by_commit) >= expected_count or any(client.done() for client in clients),
                        f"{expected_count} commits")


def list_duplicates(values):
    return [value for value, count in collections.Counter(values).items() if count > 1]


@pytest.mark.cluster(replicas=3, certifiers=3)
def test_identity_values_survive_faults(cluster):
    cluster.retry_transaction(SCHEMA)
    workload = Workload(cluster)
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(workload.run_client, seed) for seed in range(CLIENT_COUNT)]
        try:
            workload.wait_for_commits(clients)
            for node_ids, loses_data in ((["replica-1", get_leader_id(cluster)], False), (["replica-2"], True),
                                         (["replica-1", "replica-2", "replica-3"], False)):
                kill_nodes(cluster, *node_ids)
                if loses_data:
                    delete_data(cluster, *node_ids)
                start_nodes(cluster, *node_ids)
                for replica in (1, 2, 3):
                    cluster.wait_for_replica(replica)
                workload.wait_for_commits(clients)
        finally:
            workload.stop_event.set()
        for client in clients:
            client.result()

    stored_ids = [row[0] for row in cluster.retry_transaction("SELECT id FROM orders")]
    assert list_duplicates(stored_ids) == []
    assert list_duplicates(value for ids in workload.ids_by_session for value in ids) == []
    assert [ids for ids in workload.ids_by_session if ids != sorted(ids)] == []
    assert {value for ids in workload.ids_by_commit for value in ids} <= set(stored_ids)
