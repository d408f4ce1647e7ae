"""The applier resolves an index function's operator without `public`, if the stored search path omits that schema.

Trigger: the database's stored `search_path` is `app`, `citext` is in `public`, and a PL/pgSQL function in the predicate of a
partial unique index compares a `citext` value. No session sets a path, so one server compares with the operator of `text`.
"""

import pytest

from support.home import wait_for_lease_release
from support.sql import try_execute

SCHEMA = """
    CREATE SCHEMA app;
    CREATE FUNCTION app.is_active(status public.citext) RETURNS bool LANGUAGE plpgsql IMMUTABLE
      AS $$ BEGIN RETURN status <> 'void'; END $$;
    CREATE TABLE app.sales (buyer text PRIMARY KEY, seat int, status public.citext);
    CREATE UNIQUE INDEX ON app.sales (seat) WHERE app.is_active(status)"""
FIND_BUYERS = "SELECT buyer FROM (SELECT buyer, is_active(status) FROM sales OFFSET 0) s WHERE is_active ORDER BY buyer"


def check_sales(cluster, search_path):
    cluster.retry_transaction("CREATE EXTENSION citext SCHEMA public")
    cluster.retry_transaction(SCHEMA)
    cluster.retry_transaction(f"ALTER DATABASE lazyrep SET search_path = {search_path}")
    wait_for_lease_release(cluster)
    cluster.retry_transaction("INSERT INTO sales VALUES ('A', 1, 'VOID')", replica=1)
    connection = cluster.connect(replica=2)
    try_execute(connection, "INSERT INTO sales VALUES ('B', 1, 'VOID')")
    connection.close()
    buyers = [buyer for buyer, in cluster.retry_transaction(FIND_BUYERS)]
    assert len(buyers) <= 1, f"active buyers of the only seat: {buyers}"


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_seat_is_sold_once_without_public_in_path(cluster):
    check_sales(cluster, "app")


@pytest.mark.cluster(replicas=2, dispatchers=1)
def test_control_with_public_in_path(cluster):
    check_sales(cluster, "app, public")
