"""`import` loads sources on which pg_restore fails.

Triggers: the function of a generated column, a CHECK or a materialized view has unqualified names. Row security applies
  to the owner of a materialized view. The expression of a statistics object fails for a row.
Former cause: pg_restore loads rows with an empty search_path and without row security, and an error of the final
  ANALYZE was fatal.
"""

import pytest

from support.imports import Source, run_import
from support.replicas import check_replicas


def build_schemas():
    return dict(
        generated_column="""
            CREATE EXTENSION unaccent;
            CREATE FUNCTION normalize_name(text) RETURNS text LANGUAGE plpgsql IMMUTABLE
            AS 'BEGIN RETURN lower(unaccent($1)); END';
            CREATE TABLE artists (name text, search_key text GENERATED ALWAYS AS (normalize_name(name)) STORED,
                CHECK (normalize_name(name) <> ''));
            INSERT INTO artists VALUES ('Blur');""",
        view_function="""
            CREATE TABLE seats (id int PRIMARY KEY);
            CREATE FUNCTION count_seats() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM seats';
            CREATE MATERIALIZED VIEW summary AS SELECT count_seats();""",
        row_security="""
            CREATE ROLE reporter; GRANT CREATE ON SCHEMA public TO reporter;
            CREATE TABLE sales (id int); GRANT SELECT ON sales TO reporter;
            ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
            CREATE POLICY positive_ids ON sales USING (id > 0);
            SET ROLE reporter; CREATE MATERIALIZED VIEW report AS TABLE sales; RESET ROLE;""",
        statistics="""
            CREATE TABLE codes (code text); CREATE STATISTICS code_numbers ON (code::int) FROM codes;
            INSERT INTO codes VALUES ('x');""")


@pytest.mark.cluster(dispatchers=1)
def test_import_fails_after_passed_check(cluster):
    with Source(cluster) as source:
        source.execute("".join(build_schemas().values()))
        exit_code, output = run_import(cluster, source)
    assert exit_code == 0, output
    cluster.retry_transaction("INSERT INTO artists VALUES ('Oasis')")
    check_replicas(cluster, "SELECT search_key FROM artists ORDER BY 1", [("blur",), ("oasis",)])
    check_replicas(cluster, "SELECT (TABLE summary), (SELECT count(*) FROM report), proconfig FROM pg_proc "
                   "WHERE proname = 'normalize_name'", [(0, 0, None)])
