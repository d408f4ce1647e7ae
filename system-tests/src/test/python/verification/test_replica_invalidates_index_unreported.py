"""A replica invalidates no index of a valid schema. It reports one that it must invalidate, and then admits no duplicate.

Triggers:
1. An immutable function of an index calls a helper in another schema of the database's search_path.
2. An INSERT with an extreme GiST key is refused with 0A000. Its dead index entry remains on the origin, and makes the
   applier's later insertions of ordinary keys fail there.
3. Two replicas each insert a first row under a unique constraint with a json[] column, which has no order.
4. A function of a unique index is wrongly IMMUTABLE, and fails on one replica.

Former causes: the applier tried only the table's schema and public as the search_path, and did not rebuild an index before it
invalidated it. Writes were refused only as a side effect of checks that json[] does not need. `status` and `verify` did not
read pg_index.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.home import find_home, wait_for_lease_release
from support.replicas import execute_on_server
from support.sql import execute, try_execute
from support.waiting import wait_for_result

LIST_INVALID_INDEXES = "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid AND (SELECT count(*) FROM {}) > 0"
FANS = """
    CREATE FUNCTION {}.normalize_text(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
    CREATE FUNCTION get_key(text) RETURNS text LANGUAGE {};
    CREATE TABLE fans (id int PRIMARY KEY, email text); CREATE INDEX by_email ON fans (get_key(email))"""
PLPGSQL_BODY = "plpgsql IMMUTABLE AS 'BEGIN RETURN normalize_text($1); END'"
INLINED_BODY = "sql IMMUTABLE AS 'SELECT normalize_text($1)'"
SALES = """
    CREATE FUNCTION get_key(seat int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
        BEGIN ASSERT NOT EXISTS (TABLE public.failures);
        RETURN seat; END $$;
    CREATE TABLE failures (); CREATE TABLE sales (seat int); CREATE UNIQUE INDEX one_sale ON sales (get_key(seat))"""
LOCAL_WRITE = "SET TRANSACTION READ WRITE; SET session_replication_role = replica; {}; COMMIT"


@pytest.fixture(scope="module")
def module_cluster():
    with Cluster(dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        cluster.retry_transaction("ALTER DATABASE lazyrep SET search_path = public, util")
        yield cluster


@contextlib.contextmanager
def connect_to_replicas(cluster, schema_sql):
    cluster.retry_transaction("DROP SCHEMA IF EXISTS public, util, tenant CASCADE; CREATE SCHEMA public; CREATE SCHEMA util")
    cluster.retry_transaction(schema_sql)
    wait_for_lease_release(cluster)
    with contextlib.closing(cluster.connect(replica=1)) as first, contextlib.closing(cluster.connect(replica=2)) as second:
        yield first, second


@pytest.mark.parametrize("helper_schema, body", [("util", PLPGSQL_BODY), ("util", INLINED_BODY), ("public", PLPGSQL_BODY)],
                         ids=["plpgsql", "inlined", "control"])
def test_helper_on_search_path_keeps_index_valid(module_cluster, helper_schema, body):
    with connect_to_replicas(module_cluster, FANS.format(helper_schema, body)) as (first, second):
        execute(first, "INSERT INTO fans VALUES (1, 'A@example.com')")
        assert execute(second, LIST_INVALID_INDEXES.format("fans")) == []
        module_cluster.run_command("verify")


def test_helper_that_only_the_session_finds_stops_no_replica(module_cluster):
    schema_sql = "CREATE SCHEMA tenant; SET LOCAL search_path = public, tenant; " + FANS.format("tenant", INLINED_BODY)
    with connect_to_replicas(module_cluster, schema_sql) as (first, second):
        for connection in (first, second):
            execute(connection, "SET search_path = public, tenant")
        for sql in ("INSERT INTO fans VALUES (1, 'a'), (2, 'b')", "UPDATE fans SET email = 'c'", "DELETE FROM fans WHERE id = 2"):
            execute(first, sql)
            execute(second, "SELECT count(*), random() FROM fans")
        assert execute(second, "SELECT id, email FROM fans WHERE random() >= 0") == [(1, "c")]
        result = module_cluster.run_command("verify", check=False)
        assert "2 replicas are identical" in result.stdout and "invalid indexes: public.by_email" in result.stdout, result.stdout


@pytest.mark.parametrize("first_key", ["numrange(0, 1e400)", "numrange(0, 1)"], ids=["extreme", "control"])
def test_refused_key_leaves_table_writable(module_cluster, first_key):
    schema_sql = """CREATE EXTENSION btree_gist;
        CREATE TABLE bookings (room int, span numrange, EXCLUDE USING gist (span WITH &&, room WITH =))"""
    with connect_to_replicas(module_cluster, schema_sql) as (first, second):
        try_execute(first, f"INSERT INTO bookings VALUES (2, {first_key})")
        execute(second, "INSERT INTO bookings SELECT 1, numrange(n, n + 1) FROM generate_series(1, 300) n")
        execute(first, "SELECT count(*), random() FROM bookings")
        execute(first, "VACUUM bookings")
        assert try_execute(first, "INSERT INTO bookings VALUES (1, '[1000,1001)')")[1] is None
        assert try_execute(first, "INSERT INTO bookings VALUES (1, '[7,9)')")[1] == "23P01"


def test_index_without_order_admits_no_duplicate(module_cluster):
    with connect_to_replicas(module_cluster, "CREATE TABLE tags (items json[], id int, UNIQUE (items, id))") as (first, second):
        execute(first, "BEGIN; INSERT INTO tags VALUES ('{1}', 1)")
        execute(second, "BEGIN; INSERT INTO tags VALUES ('{2}', 2)")
        execute(first, "COMMIT")
        try_execute(second, "COMMIT")
        for connection in (first, second):
            execute(connection, "SELECT count(*), random() FROM tags")
            try_execute(connection, "INSERT INTO tags VALUES ('{1}', 1)")
        assert execute(first, "SELECT count(*) FROM tags WHERE id = 1") == [(1,)]


def test_invalid_unique_index_is_reported_and_admits_no_duplicate(module_cluster):
    cluster = module_cluster
    with connect_to_replicas(cluster, SALES) as connections:
        # DDL runs at home, so that replica gets the invalid index.
        home_id = f"replica-{find_home(cluster)}"
        first, second = connections if home_id == "replica-2" else reversed(connections)
        execute(second, "SELECT count(*), random() FROM sales")
        execute_on_server(cluster, home_id, LOCAL_WRITE.format("INSERT INTO public.failures DEFAULT VALUES"))
        execute(first, "INSERT INTO sales VALUES (1)")
        execute(second, "SELECT count(*), random() FROM sales")
        execute_on_server(cluster, home_id, LOCAL_WRITE.format("DELETE FROM public.failures"))
        for prefix in ("", "CREATE TABLE notes (); "):
            assert try_execute(second, prefix + "INSERT INTO sales VALUES (1)")[1] == "0A000"

        warning = f"{home_id} has invalid indexes: public.one_sale"
        result = cluster.run_command("verify", check=False)
        assert result.returncode == 1 and warning in result.stdout, result.stdout
        assert warning in cluster.run_command("status").stdout

        cluster.retry_transaction("REINDEX TABLE sales")
        wait_for_result(lambda: "invalid" not in cluster.run_command("status").stdout, "a status without invalid indexes")
        cluster.run_command("verify")
        assert try_execute(second, "INSERT INTO sales VALUES (1)")[1] == "23505"
