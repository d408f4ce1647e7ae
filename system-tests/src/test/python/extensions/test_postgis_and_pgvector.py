"""Listed extensions work with their indexes, `verify`, a rebuild, backups, `import` and the change stream.

LAZYREP_EXTENSIONS_BIN is the directory of a PostgreSQL with PostGIS and pgvector.
"""

import os

import pytest

from support.change_stream import create_slot, publish_all_tables, read_rows
from support.cluster import Cluster
from support.imports import Source, run_import
from support.nodes import delete_data, kill_nodes, start_nodes
from support.replicas import read_replicas

SCHEMA = ["CREATE EXTENSION postgis", "CREATE EXTENSION vector", """
    CREATE TABLE venues (id int PRIMARY KEY, location geography(point), outline geometry, embedding vector(3));
    CREATE INDEX ON venues USING gist (location); CREATE INDEX ON venues USING hnsw (embedding vector_l2_ops)""", """
    INSERT INTO venues SELECT i, ST_Point(i / 7.0, i / 9.0), ST_Buffer(ST_Point(i, 0), 0.3), ARRAY[i / 3.0, 1e-20, 1]
    FROM generate_series(1, 300) i""",
          "CREATE INDEX CONCURRENTLY ON venues USING spgist (outline)",
          "CREATE INDEX ON venues USING ivfflat (embedding vector_cosine_ops) WITH (lists = 1)",
          "UPDATE venues SET embedding = '[-5,0,1]', location = ST_Point(-5, -5) WHERE id = 7",
          "DELETE FROM venues WHERE id = 8"]
QUERY = """SET enable_seqscan = off; SET hnsw.ef_search = 100; SELECT
    (SELECT id FROM venues ORDER BY embedding <-> '[-4,0,1]' LIMIT 1),
    (SELECT id FROM venues ORDER BY embedding <=> '[-4,0,1]' LIMIT 1),
    (SELECT id FROM venues WHERE ST_DWithin(location, ST_Point(-5, -5)::geography, 1000)),
    (SELECT array_agg(id ORDER BY id) FROM venues WHERE ST_Intersects(outline, ST_MakeEnvelope(7, -1, 9, 1))),
    round(ST_X(ST_Transform('SRID=4326;POINT(1 1)'::geometry, 3857)))"""
EXPECTED_ROWS = [(7, 7, 7, [7, 9], 111319)]
ID_QUERY = """SELECT 'geometry'::regtype::oid, 'geography[]'::regtype::oid, 'vector'::regtype::oid,
    'spatial_ref_sys'::regclass::oid"""


@pytest.fixture
def settings():
    return {"postgres.bin_directory": os.environ["LAZYREP_EXTENSIONS_BIN"], "postgres.extensions": "postgis, vector, pgstattuple"}


def check_cluster(cluster):
    for replica in 1, 2:
        assert cluster.retry_transaction(QUERY, replica=replica) == EXPECTED_ROWS
    first_ids, second_ids = read_replicas(cluster, ID_QUERY).values()
    assert first_ids == second_ids
    cluster.run_command("verify")


def test_replication_and_backup(settings, tmp_path):
    with Cluster(dispatchers=1, settings=settings) as cluster:
        for sql in SCHEMA:
            cluster.retry_transaction(sql)
        cluster.retry_transaction("CREATE EXTENSION pgstattuple VERSION '1.4'; ALTER EXTENSION pgstattuple UPDATE")
        check_cluster(cluster)

        publish_all_tables(cluster, "")
        create_slot(cluster)
        [row] = cluster.execute(
            "UPDATE venues SET outline = ST_Point(0.1, 0) WHERE id = 1 RETURNING id::text, location, outline, embedding")
        assert read_rows(cluster) == [[row]]

        kill_nodes(cluster, "replica-2")
        delete_data(cluster, "replica-2")
        start_nodes(cluster, "replica-2")
        check_cluster(cluster)
        cluster.run_command("backup", f"--to={tmp_path}")
    with Cluster(dispatchers=1, settings=settings) as restored:
        restored.run_command("restore", f"--from={tmp_path}")
        check_cluster(restored)


def test_import(settings, monkeypatch):
    monkeypatch.setenv("PATH", os.environ["LAZYREP_EXTENSIONS_BIN"], prepend=":")
    with Cluster(dispatchers=1, settings=settings) as cluster, Source(cluster) as source:
        for sql in SCHEMA:
            source.execute(sql)
        source.execute("INSERT INTO spatial_ref_sys (srid, auth_name) VALUES (990000, 'custom')")

        exit_code, output = run_import(cluster, source)

        assert exit_code == 0, output
        cluster.retry_transaction("INSERT INTO venues VALUES (0, ST_Point(80, 80), ST_Point(-9, 0), '[9,9,9]')")
        assert cluster.execute("SELECT auth_name FROM spatial_ref_sys WHERE srid = 990000") == [("custom",)]
        check_cluster(cluster)
