"""An offline import pipes its large tables into the copy, and dumps the others."""

import contextlib

import pytest

from support.imports import ImportProcess, Source
from support.sql import execute

# As a pattern of pg_dump without quotes, the first name would match the second.
LARGE_TABLE = '"se*\'"" %s.ts"'
SMALL_TABLE = '"sea\'"" %s.ts"'


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_import_copies_large_and_small_tables(cluster):
    query = f"""SELECT count(*), sum(double_id), max(note), (SELECT max(id) FROM {SMALL_TABLE}),
        (SELECT count(*) FROM ONLY notes), (SELECT count(*) FROM notes) FROM {LARGE_TABLE}"""
    with Source(cluster) as source:
        source.execute(f"""
            CREATE TABLE {LARGE_TABLE} (id serial PRIMARY KEY, dropped int, note text,
                double_id int GENERATED ALWAYS AS (2 * id) STORED);
            ALTER TABLE {LARGE_TABLE} DROP dropped;
            INSERT INTO {LARGE_TABLE} (note) SELECT E'Zoë\\n\\\\.\\n' || repeat('x', 1000) FROM generate_series(1, 10000);
            CREATE TABLE {SMALL_TABLE} (id int REFERENCES {LARGE_TABLE});
            INSERT INTO {SMALL_TABLE} VALUES (7);
            CREATE TABLE notes AS SELECT note FROM {LARGE_TABLE};
            CREATE TABLE old_notes () INHERITS (notes);
            INSERT INTO old_notes VALUES ('old')""")
        cluster.run_command("import", "--from", source.uri)
        assert cluster.retry_transaction(query) == source.execute(query)
    assert cluster.execute(f"INSERT INTO {LARGE_TABLE} DEFAULT VALUES RETURNING id > 10000") == [(True,)]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_import_refuses_table_that_was_truncated_after_its_snapshot(cluster):
    with Source(cluster) as source, contextlib.closing(source.connect()) as writer:
        source.execute("CREATE TABLE seats AS SELECT 1 AS id")
        execute(writer, "BEGIN; TRUNCATE seats; INSERT INTO seats VALUES (2)")
        with ImportProcess(cluster, source) as importer:
            importer.wait_for_output("Checking the schema")
            execute(writer, "COMMIT")
            assert importer.wait_for_exit() == 1, importer.read_output()
            assert "public.seats: it was truncated" in importer.read_output()
    assert cluster.get_status()["committed_version"] == 0
