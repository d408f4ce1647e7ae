"""`import` refuses or lists what a superuser has changed or created in `pg_catalog`.

Trigger: the source has added `unaccent` to the built-in text search configuration `english`, and stores `tsvector` values.

Former cause: pg_dump omits everything in `pg_catalog`, and the check listed only changed privileges there. A search that found a
row in the source found none in the cluster.
"""

import pytest

from support.imports import Source, run_import

SCHEMA = """
    CREATE EXTENSION unaccent;
    CREATE TEXT SEARCH CONFIGURATION public.custom (COPY = english);
    ALTER TEXT SEARCH CONFIGURATION {0} ALTER MAPPING FOR hword, hword_part, word WITH unaccent, english_stem;
    CREATE TABLE artists (name text PRIMARY KEY, words tsvector);
    INSERT INTO artists VALUES ('Beyoncé', to_tsvector('{0}', 'Beyoncé'))"""
QUERY = "SELECT name FROM artists WHERE words @@ to_tsquery('{0}', 'Beyoncé')"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_import_reports_catalog_changes(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA.format("english") + """; ALTER TEXT SEARCH DICTIONARY german_stem (stopwords = french);
            CREATE FUNCTION pg_catalog.get_fee() RETURNS int RETURN 1""")
        exit_code, output = run_import(cluster, source)
        assert exit_code == 1 and "cannot be replicated: the mappings of the built-in text search configuration english" in output
        assert "dictionary german_stem gets other options" in output and "get_fee() is left out" in output, output


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_control_with_own_configuration(cluster):
    with Source(cluster) as source:
        source.execute(SCHEMA.format("custom"))
        exit_code, output = run_import(cluster, source)
        assert exit_code == 0 and "built-in" not in output and "pg_catalog" not in output, output
    assert cluster.retry_transaction(QUERY.format("custom")) == [("Beyoncé",)]
