"""CREATE TABLE with a serial column gets 0A000 after it has waited for a creation that rolls back.

Trigger: two transactions on one replica create the same table, and the first rolls back. The first can also be an
  abandoned attempt of the same statement on a slow replica.
Former cause: PostgreSQL's generated names avoid uncommitted relations, so the origin names the sequence orders_id_seq1.
  The trial then names it orders_id_seq.
"""

import concurrent.futures

import psycopg2
import pytest

from support.sql import execute
from support.waiting import wait_until

CREATE_SQL = "CREATE TABLE orders (id bigserial PRIMARY KEY)"
WAITER_SQL = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_rolled_back_creation_changes_generated_name(shared_cluster):
    first = shared_cluster.connect()
    execute(first, f"BEGIN; {CREATE_SQL}; ")
    creation = concurrent.futures.ThreadPoolExecutor().submit(shared_cluster.execute, CREATE_SQL)
    if not wait_until(lambda: shared_cluster.execute(WAITER_SQL), 60):
        raise RuntimeError("the second CREATE TABLE did not wait within 60 s")
    execute(first, "ROLLBACK")
    try:
        creation.result()
    except psycopg2.Error as error:
        pytest.fail(f"CREATE TABLE failed with {error.pgcode}: {error}")
    # These names have a number on one server too.
    shared_cluster.execute(f"ALTER TABLE orders RENAME TO old_orders; {CREATE_SQL}")
    shared_cluster.execute("CREATE TABLE seats (id int CONSTRAINT Seats_Key2 UNIQUE)")
    names = shared_cluster.execute("SELECT sequencename FROM pg_sequences WHERE schemaname = 'public' ORDER BY 1")
    assert names == [("orders_id_seq",), ("orders_id_seq1",)], f"sequences: {names}"
