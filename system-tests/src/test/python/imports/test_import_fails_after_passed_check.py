"""`import --check` accepts sources that `import` can never load.

Triggers, of which each one suffices: - generated_column: its function calls another function without a schema. The same
  holds for a CHECK or an index. - view_function: a materialized view calls a function that names a table without a
  schema. - row_security: row security applies to the owner of a materialized view. - statistics: the expression of a
  statistics object fails for a row.
Expected: the import succeeds, or the check refuses the source.
Actual: the check exits with 0, and the import with 1 after it has dumped all rows.
Cause: the check restores no rows. pg_restore loads them with an empty search_path and row_security = off, and
  activate-import.sql ends with an ANALYZE whose error is fatal.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source, run_import
from support.known_issues import known_issue


def build_schemas():
    return dict(
        generated_column="""
            CREATE EXTENSION unaccent;
            CREATE FUNCTION normalize_name(text) RETURNS text LANGUAGE plpgsql IMMUTABLE
            AS 'BEGIN RETURN lower(unaccent($1)); END';
            CREATE TABLE artists (name text, search_key text GENERATED ALWAYS AS (normalize_name(name)) STORED);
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


@known_issue(r"the import failed after a passed check: function unaccent\(text\) does not exist")
def test_import_fails_after_passed_check():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("".join(build_schemas().values()))
        exit_code, output = run_import(cluster, source)
    if exit_code == 0 or "cannot be replicated:" in output:
        return
    if "Everything else can be replicated" not in output or "ERROR:" not in output:
        raise RuntimeError(output)
    pytest.fail(f"the import failed after a passed check: {output.partition('ERROR:')[2].splitlines()[0].strip()}")
