"""pg_stat_statements has each statement of each client once, whichever dispatcher, replica or cache has served it."""

import contextlib
import io
import struct

import psycopg
import pytest

from support.cluster import PASSWORD, Cluster
from support.imports import Source, run_import
from support.nodes import delete_data, get_metric, kill_nodes, start_nodes
from support.sql import execute, execute_all, try_execute
from support.versions import on_both_versions, select_version
from support.waiting import wait_for_result
from support.wire import WireConnection, encode_message

SETTINGS = {"postgres.extensions": "pg_stat_statements"}
RESET = "SELECT pg_stat_statements_reset()"
SCHEMA = f"""CREATE FUNCTION get_price() RETURNS int LANGUAGE sql RETURN 1;
    CREATE TABLE seats (id int PRIMARY KEY, holder text); INSERT INTO seats SELECT generate_series(1, 10);
    CREATE ROLE clerk LOGIN PASSWORD '{PASSWORD}'; GRANT ALL ON seats TO clerk"""


def read_counts(cluster, **connection_options):
    """Returns (calls, rows) by query, without the statements that concern the extension."""
    rows = cluster.execute("SELECT query, calls, rows FROM pg_stat_statements WHERE query !~ 'pg_stat_statements'",
                           **connection_options)
    assert len(rows) == len({row[0] for row in rows}), rows
    return {query: (calls, row_count) for query, calls, row_count in rows}


@pytest.fixture(scope="module", params=["default", "newest"])
def prepared_cluster(request):
    with Cluster(settings=SETTINGS | select_version(request.param)) as cluster:
        cluster.retry_transaction(SCHEMA)
        cluster.retry_transaction("CREATE EXTENSION pg_stat_statements")
        for replica in 1, 2:
            cluster.wait_for_replica(replica)
        yield cluster


@pytest.fixture
def cluster(prepared_cluster):
    prepared_cluster.execute(RESET)
    return prepared_cluster


def test_sums_dispatchers_and_replicas(cluster):
    for dispatcher, replica in (1, 1), (1, 2), (2, 1), (2, 2):
        with contextlib.closing(cluster.connect(dispatcher, replica)) as connection:
            execute_all(connection, f"UPDATE seats SET holder = 'ann {replica}' WHERE id <= {dispatcher}", "BEGIN",
                        f"SELECT id FROM seats WHERE id > 7 /* {replica} */; SELECT pg_sleep({dispatcher / 10})", "COMMIT")
            assert try_execute(connection, "SELECT 1 / 0; SELECT 'skipped', 1")[1] == "22012"
            cursor = connection.cursor()
            cursor.copy_expert("COPY seats (id) FROM STDIN", io.StringIO("11\n12\n"))
            cursor.copy_expert("COPY seats TO STDOUT", io.StringIO())
            execute(connection, "DELETE FROM seats WHERE id > 10")

    expected = {"UPDATE seats SET holder = $1 WHERE id <= $2": (4, 6), "BEGIN": (4, 0), "COMMIT": (4, 0),
                "SELECT id FROM seats WHERE id > $1": (4, 12), "SELECT pg_sleep($1)": (4, 4),
                "COPY seats (id) FROM STDIN": (4, 8), "COPY seats TO STDOUT": (4, 48),
                "DELETE FROM seats WHERE id > $1": (4, 8)}
    assert read_counts(cluster, dispatcher=1, replica=1) == read_counts(cluster, dispatcher=2, replica=2) == expected


def test_durations(cluster):
    cluster.execute("SELECT pg_sleep(0.1)", dispatcher=1)
    cluster.execute("SELECT pg_sleep(0.3)", dispatcher=2)

    [(total, shortest, longest, mean, deviation, block_count)] = cluster.execute("""
        SELECT total_exec_time, min_exec_time, max_exec_time, mean_exec_time, stddev_exec_time, shared_blks_hit
        FROM pg_stat_statements WHERE query = 'SELECT pg_sleep($1)'""")
    assert shortest >= 100 and longest >= 300 and block_count is None
    assert (total, mean, deviation) == pytest.approx((shortest + longest, total / 2, (longest - shortest) / 2))


def test_counts_cached_reads(cluster):
    query = "SELECT holder FROM seats WHERE id = $1"
    earlier_count = get_metric(cluster, "dispatcher-1", "dispatcher_cached_reads_total")
    call_count = 0
    with psycopg.connect(**cluster.get_connection_options(), autocommit=True) as connection:
        def read_seats():
            nonlocal call_count
            for _ in range(50):
                connection.execute(query.replace("$1", "%s"), [1])
                call_count += 1
            return get_metric(cluster, "dispatcher-1", "dispatcher_cached_reads_total") - earlier_count

        cached_count = wait_for_result(read_seats, "a cached read")

    assert read_counts(cluster) == {query: (call_count, call_count)}
    assert cluster.execute("SELECT cached_calls FROM lazyrep_internal.statements WHERE query = %s", [query]) == \
        [(cached_count,)]


def test_counts_portal_once(cluster):
    def encode_fetches(sql, *row_limits):
        return b"".join([encode_message(b"P", b"\0" + sql + b"\0\0\0"), encode_message(b"B", bytes(8)),
                         *(encode_message(b"E", b"\0" + struct.pack("!i", limit)) for limit in row_limits)])

    with contextlib.closing(WireConnection(cluster.port)) as connection:
        connection.socket.sendall(encode_fetches(b"SELECT id FROM seats", 4, 4, 4, 4) + encode_fetches(b"", 0)
                                  + encode_fetches(b"SELECT holder FROM seats", 1) + encode_message(b"S"))
        assert len(connection.read_reply().rows) == 11

    assert read_counts(cluster) == {"SELECT id FROM seats": (1, 10), "SELECT holder FROM seats": (1, 1)}


def test_texts(cluster):
    with contextlib.closing(cluster.connect(client_encoding="LATIN1")) as connection:
        execute_all(connection, 'SELECT 1 AS "é\\ %s"', f"ALTER ROLE clerk PASSWORD '{PASSWORD}'",
                    f"SELECT length('{'x' * 2_000_000}')")

    assert read_counts(cluster) == \
        {'SELECT $1 AS "é\\ %s"': (1, 1), "ALTER ROLE clerk PASSWORD $1": (1, 0), "SELECT length($1 ...": (1, 1)}


def test_hides_other_roles(cluster):
    query = "SELECT userid::regrole::text, queryid IS NULL, query FROM pg_stat_statements WHERE rows = 3 ORDER BY 1"
    cluster.execute("SELECT generate_series(1, 3) AS of_owner")
    cluster.execute("SELECT generate_series(1, 3) AS of_clerk", user="clerk")
    clerk_row = ("clerk", False, "SELECT generate_series($1, $2) AS of_clerk")

    with contextlib.closing(cluster.connect(user="clerk")) as connection:
        assert execute(connection, query) == [clerk_row, ("lazyrep", True, "<insufficient privilege>")]
        for sql in RESET, "SELECT lazyrep_internal.reset_statements()":
            assert try_execute(connection, sql)[1] == "42501"
        cluster.execute("GRANT pg_monitor TO clerk")
        assert execute(connection, query) == [clerk_row, ("lazyrep", False, "SELECT generate_series($1, $2) AS of_owner")]
        assert execute(connection, "SELECT DISTINCT query FROM pg_stat_statements(false)") == [(None,)]
        cluster.execute("REVOKE pg_monitor FROM clerk; GRANT EXECUTE ON FUNCTION pg_stat_statements_reset TO clerk")
        execute(connection, RESET)
        assert execute(connection, query) == []
    cluster.execute("REVOKE EXECUTE ON FUNCTION pg_stat_statements_reset FROM clerk")


def test_selective_reset(cluster):
    [(reset_time,)] = cluster.execute("SELECT stats_reset FROM pg_stat_statements_info")
    cluster.execute("SELECT 1 AS first; SELECT 1 AS second", dispatcher=2)
    cluster.execute("SELECT 1 AS third", user="clerk")

    cluster.execute("SELECT pg_stat_statements_reset(0, 1, 0), pg_stat_statements_reset(1, 0, 0)")
    cluster.execute("SELECT pg_stat_statements_reset(0, dbid, queryid) FROM pg_stat_statements WHERE query ~ 'AS first'")
    cluster.execute("SELECT pg_stat_statements_reset('clerk'::regrole)")

    assert read_counts(cluster) == {"SELECT $1 AS second": (1, 1)}
    assert cluster.execute("SELECT count(*) FROM pg_stat_statements WHERE userid = 'clerk'::regrole") == [(0,)]
    assert cluster.execute("SELECT stats_reset FROM pg_stat_statements_info") == [(reset_time,)]
    if cluster.execute("SELECT current_setting('server_version_num')::int >= 170000") == [(True,)]:
        cluster.execute("SELECT pg_stat_statements_reset(minmax_only => true)")
        assert cluster.execute("""SELECT calls, min_exec_time, max_exec_time, minmax_stats_since > stats_since
            FROM pg_stat_statements WHERE query ~ 'AS second'""") == [(1, 0, 0, True)]


def test_evicts_statements(cluster):
    cluster.execute(";".join(f"SELECT 1 AS column_{number}" for number in range(6000)))

    [(row_count, eviction_count)] = \
        cluster.execute("SELECT count(*), (SELECT dealloc FROM pg_stat_statements_info) FROM pg_stat_statements")
    assert 4000 < row_count < 5010 and eviction_count >= 1000


def check_statistics(cluster):
    for replica in 1, 2:
        cluster.wait_for_replica(replica)
        cluster.retry_transaction(RESET, replica=replica)
        cluster.execute("TABLE seats")
        assert cluster.execute("SELECT calls, rows FROM top_queries WHERE query = 'TABLE seats'", replica=replica) == [(1, 10)]
    cluster.run_command("verify")


@on_both_versions
def test_rebuild_and_backup(version, tmp_path):
    settings = SETTINGS | select_version(version)
    with Cluster(dispatchers=1, settings=settings) as cluster:
        cluster.retry_transaction(SCHEMA)
        cluster.retry_transaction("CREATE EXTENSION pg_stat_statements VERSION '1.8'")
        cluster.retry_transaction("ALTER EXTENSION pg_stat_statements UPDATE")
        cluster.retry_transaction("CREATE VIEW top_queries AS SELECT query, calls, rows FROM pg_stat_statements")
        kill_nodes(cluster, "replica-2")
        delete_data(cluster, "replica-2")
        start_nodes(cluster, "replica-2")
        check_statistics(cluster)
        cluster.run_command("backup", f"--to={tmp_path}")
    with Cluster(dispatchers=1, settings=settings) as restored:
        restored.run_command("restore", f"--from={tmp_path}")
        check_statistics(restored)
        restored.retry_transaction("DROP EXTENSION pg_stat_statements CASCADE")
        restored.run_command("verify")


def test_import():
    with Cluster(dispatchers=1, settings=SETTINGS) as cluster, Source(cluster) as source:
        source.execute(f"""{SCHEMA}; CREATE EXTENSION pg_stat_statements;
            GRANT EXECUTE ON FUNCTION pg_stat_statements_reset TO clerk;
            CREATE VIEW top_queries AS SELECT query, calls, rows FROM pg_stat_statements""")

        exit_code, output = run_import(cluster, source)

        assert exit_code == 0, output
        check_statistics(cluster)
