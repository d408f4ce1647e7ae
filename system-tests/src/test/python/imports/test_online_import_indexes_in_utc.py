"""An online import computes the index entries of the rows that it follows in the source's time zone.

Trigger: the source's time zone is not UTC, an index depends on it, such as one on the built-in `age()` or on an IMMUTABLE
wrapper of `timestamptz::date`, and a client writes that table while the import follows the source.

Former cause: the import's writesets had no time zone, so every replica applied them in UTC. An index scan missed those rows,
and a unique index accepted a second row with their key. No comparison covers an index.
"""

import psycopg2

from support.cluster import Cluster
from support.imports import ImportProcess, Source, run_import

SCHEMA = """
    CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1::date; END';
    CREATE TABLE sales (id serial PRIMARY KEY, seat int, starts_at timestamptz, fan text);
    CREATE UNIQUE INDEX one_sale_per_seat_and_day ON sales (seat, get_day(starts_at));
    CREATE TABLE passes (id int PRIMARY KEY, starts_at timestamptz, ends_at timestamptz);
    CREATE INDEX ON passes (age(ends_at, starts_at))"""
INSERT_ROWS = """
    INSERT INTO sales (seat, starts_at, fan) VALUES (1, '2030-01-02 00:30', 'first');
    INSERT INTO passes VALUES (1, '2030-03-01 00:00', '2030-04-01 00:00')"""
USE_INDEX = "SET enable_seqscan = off; "
COUNT_SALES = USE_INDEX + "SELECT count(*) FROM sales WHERE seat = 1 AND get_day(starts_at) = '2030-01-02'"
COUNT_PASSES = USE_INDEX + "SELECT count(*) FROM passes WHERE age(ends_at, starts_at) = '1 month'"
SELL_AGAIN = "INSERT INTO sales (seat, starts_at, fan) VALUES (1, '2030-01-02 20:00', 'second')"
EXPECTED = {"sales": 1, "passes": 1, "second sale": "23505"}


def observe_indexes(execute):
    outcome = {"sales": execute(COUNT_SALES)[0][0], "passes": execute(COUNT_PASSES)[0][0]}
    try:
        execute(SELL_AGAIN)
        return outcome | {"second sale": "committed"}
    except psycopg2.IntegrityError as error:
        return outcome | {"second sale": error.pgcode}


def import_online(writes_during_import):
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster, {"timezone": "Europe/Berlin"}) as source:
        source.execute(SCHEMA)
        if not writes_during_import:
            source.execute(INSERT_ROWS)
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            if writes_during_import:
                source.execute(INSERT_ROWS)
            if (source_outcome := observe_indexes(source.execute)) != EXPECTED:
                raise RuntimeError(f"unexpected outcome in the source: {source_outcome}")
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0 or importer.wait_for_exit() != 0:
                raise RuntimeError(f"the import failed: {output}{importer.read_output()}")
        return observe_indexes(cluster.retry_transaction)


def test_followed_rows_are_indexed_as_in_the_source():
    outcome = import_online(writes_during_import=True)
    assert outcome == EXPECTED, f"in the cluster: {outcome}"


def test_control_with_rows_in_the_initial_copy():
    assert import_online(writes_during_import=False) == EXPECTED
