"""The routines and operators of an extension have the same id on each replica, and still work.

Former cause: only the relations and types of an extension were renumbered, so a lock on such an id had two holders.
"""

import os

import pytest

from support.cluster import Cluster
from support.replicas import execute_on_server

EXTENSIONS = ["hstore", "citext", "cube", "ltree", "pg_trgm", "btree_gist", "intarray", "isn", "unaccent", "pgcrypto"]
IDS = """SELECT classid::regclass::text, (pg_identify_object(classid, objid, 0)).identity, objid, random() < 2 FROM pg_depend
    WHERE deptype = 'e' AND classid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        AND refobjid IN (SELECT oid FROM pg_extension WHERE extname = ANY ('{%s}')) ORDER BY 1, 2""" % ",".join(EXTENSIONS)
USE = """SELECT count(*), max(name)::text, min(replace(name, 'A', 'b'::citext)), random() < 2 FROM shows
    WHERE name = 'AIDA' AND tags ? 'opera' AND title % 'Aida' AND path <@ 'it'"""


@pytest.mark.parametrize("is_newest", [False, True])
def test_extension_routine_ids_differ(is_newest):
    """The scripts of the newest PostgreSQL have routines with SQL bodies, which store the ids of others."""
    settings = {"postgres.bin_directory": os.environ["LAZYREP_POSTGRES_BIN"]} if is_newest else {}
    with Cluster(dispatchers=1, settings=settings) as cluster:
        check_extensions(cluster)


def check_extensions(cluster):
    cluster.wait_for_replica(1)
    # The servers' own counters then differ by more than the extensions' objects.
    execute_on_server(cluster, "replica-1", "SELECT count(lazyrep_internal.take_oid()) FROM generate_series(1, 10000)")
    cluster.retry_transaction("".join(f"CREATE EXTENSION {name};" for name in EXTENSIONS) + """
        CREATE TABLE shows (name citext PRIMARY KEY, tags hstore, title text, path ltree, hall int,
            EXCLUDE USING gist (hall WITH =));
        CREATE INDEX ON shows USING gin (tags); CREATE INDEX ON shows USING gin (title gin_trgm_ops);
        INSERT INTO shows VALUES ('aida', 'opera => 1', 'Aida', 'it.verdi', 1)""")

    first_ids, second_ids = (cluster.retry_transaction(IDS, replica=replica) for replica in (1, 2))

    assert len(first_ids) > 500 and first_ids == second_ids
    for replica in (1, 2):
        rows = cluster.retry_transaction("SET LOCAL enable_seqscan = off; " + USE, replica=replica)
        assert rows == [(1, "aida", "bidb", True)]
