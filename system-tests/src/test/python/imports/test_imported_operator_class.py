"""`import` refuses a user-defined operator class, and accepts those of extensions.

Conflict keys do not follow the equality of such a class, so two replicas could commit equal keys that no replica can then apply.
The applier would also run its support functions, which a client can replace, as the superuser.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source, run_import

OPERATORS = {"<": "lt", "<=": "le", "=": "eq", ">=": "ge", ">": "gt"}
COMPOSITE_CLASS = """
    CREATE TYPE seat AS (section text, number int);
    CREATE FUNCTION seat_cmp(a seat, b seat) RETURNS int LANGUAGE sql IMMUTABLE STRICT
      RETURN coalesce(nullif(bttextcmp(upper(a.section), upper(b.section)), 0), btint4cmp(a.number, b.number));
""" + "".join(f"""
    CREATE FUNCTION seat_{name}(a seat, b seat) RETURNS bool LANGUAGE sql IMMUTABLE STRICT RETURN seat_cmp(a, b) {symbol} 0;
    CREATE OPERATOR {symbol} (LEFTARG = seat, RIGHTARG = seat, FUNCTION = seat_{name});
""" for symbol, name in OPERATORS.items()) + """
    CREATE OPERATOR CLASS seat_ops DEFAULT FOR TYPE seat USING btree AS
      OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 =, OPERATOR 4 >=, OPERATOR 5 >, FUNCTION 1 seat_cmp(seat, seat);
    CREATE TABLE sales (id int PRIMARY KEY, seat seat UNIQUE, buyer text)"""
INTEGER_CLASS = """
    CREATE FUNCTION compare_codes(a int, b int) RETURNS int LANGUAGE plpgsql IMMUTABLE
      AS 'BEGIN RETURN pg_catalog.btint4cmp(a, b); END';
    CREATE OPERATOR CLASS code_ops FOR TYPE int USING btree AS
      OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 =, OPERATOR 4 >=, OPERATOR 5 >, FUNCTION 1 compare_codes(int, int);
    CREATE TABLE tickets (id int PRIMARY KEY, code int);
    CREATE INDEX ON tickets (code code_ops)"""
EXTENSION_CLASSES = """
    CREATE EXTENSION citext; CREATE EXTENSION btree_gist; CREATE EXTENSION btree_gin; CREATE EXTENSION pg_trgm;
    CREATE EXTENSION hstore; CREATE EXTENSION intarray; CREATE EXTENSION isn; CREATE EXTENSION ltree; CREATE EXTENSION cube;
    CREATE TABLE fans (email citext PRIMARY KEY, name text); CREATE INDEX ON fans USING gin (name gin_trgm_ops)"""


@pytest.fixture(scope="module")
def empty_cluster():
    with Cluster(replicas=1, dispatchers=1) as cluster:
        yield cluster


def import_schema(cluster, name, schema, *options):
    with Source(cluster, name=name) as source:
        source.execute(schema)
        return run_import(cluster, source, *options)


@pytest.mark.parametrize("name, schema", [("seat_ops", COMPOSITE_CLASS), ("code_ops", INTEGER_CLASS)], ids=["equality", "order"])
def test_user_defined_class_is_refused(empty_cluster, name, schema):
    exit_code, output = import_schema(empty_cluster, name, schema)
    assert exit_code == 1 and f"operator class public.{name} for access method btree is user-defined" in output, output


def test_control_with_classes_of_extensions(empty_cluster):
    exit_code, output = import_schema(empty_cluster, "extensions", EXTENSION_CLASSES, "--check")
    assert exit_code == 0, output
