"""A stored search path of a table's owner makes a unique index miss rows that other roles write.

Trigger: the role `migrator` owns the table and has the stored `search_path` `app`. The clients use another role, with the
built-in path. No session sets one. A PL/pgSQL function in a partial unique index compares a value of `public.citext`.
Effect: the other replica stores no index entry for the first sale, so it sells the seat again.
Cause: `build_search_path` omits `public` if any path is stored, even one that no writer uses. The applier then finds the
operator of `text` without an error, so its retry with `public` does not run.
"""

import contextlib

import pytest

from support.home import wait_for_lease_release
from support.known_issues import known_issue
from support.sql import try_execute

SCHEMA = """CREATE ROLE migrator; GRANT migrator TO lazyrep; CREATE SCHEMA app AUTHORIZATION migrator;
    CREATE FUNCTION app.is_paid(status public.citext) RETURNS bool LANGUAGE plpgsql IMMUTABLE
      AS $$ BEGIN RETURN status = 'paid'; END $$;
    CREATE TABLE app.sales (buyer text PRIMARY KEY, seat int, status public.citext); ALTER TABLE app.sales OWNER TO migrator;
    CREATE UNIQUE INDEX ON app.sales (seat) WHERE app.is_paid(status)"""
pytestmark = pytest.mark.cluster(replicas=2, dispatchers=1)


def check_sales(cluster, has_owner_path):
    cluster.retry_transaction("CREATE EXTENSION citext SCHEMA public")
    cluster.retry_transaction(SCHEMA)
    if has_owner_path:
        cluster.retry_transaction("ALTER ROLE migrator SET search_path = app")
    wait_for_lease_release(cluster)
    cluster.retry_transaction("INSERT INTO app.sales VALUES ('A', 1, 'PAID')", replica=1)
    with contextlib.closing(cluster.connect(replica=2)) as connection:
        try_execute(connection, "INSERT INTO app.sales VALUES ('B', 1, 'PAID')")
    buyers = cluster.retry_transaction("SELECT buyer FROM app.sales ORDER BY buyer")
    assert buyers == [("A",)], f"buyers of the only seat: {buyers}"


@known_issue("buyers of the only seat")
def test_seat_is_sold_once(cluster):
    check_sales(cluster, has_owner_path=True)


def test_control_without_owner_path(cluster):
    check_sales(cluster, has_owner_path=False)
