"""The same transactions give the same `pgoutput` messages in a cluster and on one PostgreSQL server.

The run with the newest version needs its directory in LAZYREP_POSTGRES_BIN.
"""

import pytest

from support.change_stream import Consumer, create_slot, get_end_lsn, select_newest_postgres
from support.cluster import Cluster
from support.imports import Source

SCHEMA = """
    CREATE TYPE mood AS ENUM ('calm', 'é "x"'); CREATE TYPE pair AS (number int, label text);
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE TABLE scalars (id int PRIMARY KEY, a int2, b int8, c bool, d text, e varchar(9), f char(3), g name, h json,
        i jsonb, j uuid, k bytea, l numeric(9, 2), m float4, n float8, o date, p timestamp, q timestamptz, r interval,
        s inet, t bit(3), u "char", v int[], w text[], x point, y tstzrange, z mood, tsv tsvector, tz timetz);
    CREATE TABLE texts (id positive PRIMARY KEY, a pair, b mood[], c text, d bytea, e timestamptz, f xml, g bool);
    CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, length int GENERATED ALWAYS AS (length(email)) STORED);
    CREATE TABLE indexed (id int PRIMARY KEY, code text NOT NULL, value int); CREATE UNIQUE INDEX codes ON indexed (code);
    ALTER TABLE indexed REPLICA IDENTITY USING INDEX codes;
    CREATE TABLE keyless (value int, label text); ALTER TABLE keyless REPLICA IDENTITY FULL;
    CREATE TABLE "Events é" (id int, region int, secret text, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
    CREATE TABLE north PARTITION OF "Events é" FOR VALUES IN (1);
    CREATE TABLE south (secret text, dropped int, region int NOT NULL, id int NOT NULL) PARTITION BY HASH (id);
    ALTER TABLE south DROP dropped; CREATE TABLE south_all PARTITION OF south FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    ALTER TABLE "Events é" ATTACH PARTITION south FOR VALUES IN (2);
    CREATE MATERIALIZED VIEW user_ids AS SELECT id FROM users;
    CREATE PUBLICATION everything FOR ALL TABLES;
    CREATE PUBLICATION via_root FOR TABLE "Events é" (id, region) WITH (publish_via_partition_root);
    CREATE PUBLICATION "Some" FOR TABLE users (id), "Events é" WITH (publish = 'insert, update, delete')"""
TRANSACTIONS = [
    r"""INSERT INTO scalars VALUES (1, -2, -9223372036854775808, true, E'a"\\ é\n', '', 'x', 'name', '{"a": 1}',
        '{"b":[1.50]}', '00000000-0000-0000-8000-00000000000a', '\x00ff', 1.5, 'NaN', 0.1, 'infinity', '0044-03-15 BC',
        '2030-01-01 12:00:00.5+02', '1 mon -2 days 3 s', '::1', '101', 'c', '[2:3]={1,NULL}', '{"a b",""}', '(1,2)',
        '[2030-01-01 UTC,)', 'é "x"', 'a:1 b', '12:00+03')""",
    "INSERT INTO scalars (id) VALUES (2)",
    "INSERT INTO scalars (id, l, v) SELECT i, i, ARRAY[i] FROM generate_series(10, 130) i",
    "UPDATE scalars SET c = false WHERE id = 1", "DELETE FROM scalars WHERE id = 1",
    r"""INSERT INTO texts VALUES (1, (1, 'a,"b\'), '{calm}', '', '\x5c', '2030-01-01 UTC', '<a/>', false),
        (2, NULL, NULL, E' ()\\"é', NULL, NULL, NULL, NULL)""",
    "UPDATE texts SET c = NULL WHERE id = 2", "DELETE FROM texts WHERE id = 1",
    "INSERT INTO users VALUES (1, 'a'), (2, 'b')", "UPDATE users SET email = 'longer' WHERE id = 1",
    "REFRESH MATERIALIZED VIEW user_ids",
    "INSERT INTO indexed VALUES (1, 'a', 0)", "UPDATE indexed SET value = 1", "UPDATE indexed SET id = 2", "DELETE FROM indexed",
    "INSERT INTO keyless VALUES (1, NULL), (1, NULL), (2, 'b')", "DELETE FROM keyless WHERE value = 1",
    """INSERT INTO "Events é" VALUES (1, 1, 'a'), (2, 2, 'b')""", """UPDATE "Events é" SET secret = 'c' WHERE id = 2""",
    """DELETE FROM "Events é" WHERE id = 2""", "TRUNCATE north", 'TRUNCATE "Events é", users',
    # Each row has the definition of its own point in the transaction.
    "INSERT INTO users VALUES (3, 'c'); ALTER TABLE users ADD age int DEFAULT 7; INSERT INTO users VALUES (4, 'd');"
    " ALTER TABLE users RENAME TO people; ALTER TABLE people ALTER age TYPE text; INSERT INTO people VALUES (5, 'e')",
    # A rewrite publishes no rows, also without a replica identity.
    "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)",
    "ALTER TABLE notes ADD noise float8 DEFAULT random(); INSERT INTO notes VALUES (2, 0.5)",
    "ALTER TABLE people DROP age; ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet';"
    " INSERT INTO scalars (id, z) VALUES (3, 'quiet')",
    "ALTER TABLE people RENAME TO swapped; ALTER TABLE notes RENAME TO people; INSERT INTO people VALUES (3, 1)",
    "INSERT INTO swapped VALUES (6, 'f')",
    'ALTER PUBLICATION "Some" ADD TABLE keyless', "INSERT INTO keyless VALUES (3, 'c')",
    'ALTER PUBLICATION "Some" DROP TABLE keyless', "INSERT INTO keyless VALUES (4, 'd')",
    'ALTER TABLE "Events é" DETACH PARTITION north', "INSERT INTO north VALUES (3, 1, 'detached')",
    "CREATE SCHEMA archive; ALTER TABLE keyless SET SCHEMA archive", "INSERT INTO archive.keyless VALUES (5, 'e')",
    "CREATE TABLE copied AS SELECT 1 AS one", "CREATE TABLE empty (); INSERT INTO empty DEFAULT VALUES",
    "DROP TABLE scalars, texts, swapped CASCADE; DROP TYPE mood",
]
NEWEST_TRANSACTIONS = [
    "CREATE TABLE sums (id int PRIMARY KEY, stored int GENERATED ALWAYS AS (id + 1) STORED,"
    " computed int GENERATED ALWAYS AS (id + 2) VIRTUAL); INSERT INTO sums VALUES (1)",
    "ALTER PUBLICATION everything SET (publish_generated_columns = stored)", "INSERT INTO sums VALUES (2)"]
STREAM_OPTIONS = [{"publication_names": names} for names in ("everything", "via_root", '"Some"', '"Some", VIA_ROOT')] \
    + [{"publication_names": "everything", "binary": "true"}]


def record_streams(server, transactions):
    server.execute(SCHEMA)
    for index in range(len(STREAM_OPTIONS)):
        create_slot(server, f"slot_{index}")
    for sql in transactions:
        server.execute(sql)
    end_lsn, streams = get_end_lsn(server), []
    for index, options in enumerate(STREAM_OPTIONS):
        with Consumer(server, f"slot_{index}", options=options) as consumer:
            streams.append(consumer.read_transactions(end_lsn))
    return streams


def omit_text_tables(transactions):
    """The values of a table with a user-defined type other than an enum stay text in a binary stream."""
    return [changes for changes in transactions if changes[0][0] == "T" or changes[0][1][0] != "public.texts"]


@pytest.mark.parametrize("is_newest", [False, True])
def test_stream_matches_postgres(monkeypatch, is_newest):
    settings = select_newest_postgres(monkeypatch) if is_newest else {}
    transactions = TRANSACTIONS + NEWEST_TRANSACTIONS * is_newest
    with Cluster(dispatchers=1, settings=settings) as cluster, Source(cluster) as server:
        cluster.retry_transaction("ALTER ROLE lazyrep REPLICATION")
        *expected, expected_binary = record_streams(server, transactions)
        *actual, actual_binary = record_streams(cluster, transactions)

        assert all(expected)
        for options, actual_stream, expected_stream in zip(STREAM_OPTIONS, actual, expected):
            assert actual_stream == expected_stream, options
        assert omit_text_tables(actual_binary) == omit_text_tables(expected_binary)
        cluster.run_command("verify")
