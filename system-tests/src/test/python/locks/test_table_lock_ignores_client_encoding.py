"""LOCK TABLE stops the writers on other replicas, whatever the encoding of the table's name.

Trigger: a LATIN1 connection runs `BEGIN; LOCK TABLE plätze`. An INSERT on the other replica committed while the lock was held,
and the holder's COMMIT got 40001.
Cause: the dispatcher decoded the name as UTF-8, so it matched no table, and nothing was leased.
"""

import contextlib

import pytest

from support.sql import execute_all, try_execute


def run_insert_beside_lock(cluster, encoding):
    """Returns the SQLSTATE of an INSERT on each replica and that of the holder's COMMIT. None means success."""
    cluster.retry_transaction("CREATE TABLE plätze (id int PRIMARY KEY)", client_encoding="UTF8")
    with contextlib.closing(cluster.connect(client_encoding=encoding)) as holder:
        execute_all(holder, "BEGIN", "LOCK TABLE plätze")
        insert_sqlstates = []
        for replica in (1, 2):
            with contextlib.closing(cluster.connect(replica=replica, client_encoding="UTF8")) as writer:
                execute_all(writer, "SET lock_timeout = 1000")
                insert_sqlstates.append(try_execute(writer, f"INSERT INTO plätze VALUES ({replica})")[1])
        return insert_sqlstates, try_execute(holder, "COMMIT")[1]


@pytest.mark.cluster(dispatchers=1)
def test_lock_of_latin1_client_stops_writers(shared_cluster):
    outcome = run_insert_beside_lock(shared_cluster, "LATIN1")
    assert outcome == (["55P03", "55P03"], None), f"a writer has passed LOCK TABLE; (inserts, holder's COMMIT): {outcome}"


@pytest.mark.cluster(dispatchers=1)
def test_control_lock_of_utf8_client_stops_writers(shared_cluster):
    assert run_insert_beside_lock(shared_cluster, "UTF8") == (["55P03", "55P03"], None)
