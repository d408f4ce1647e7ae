"""An import still drops three kinds of server defaults without listing them.

Triggers: postgresql.conf sets plpgsql.variable_conflict. It sets the date order, and the database only the output
  style. The server's command line sets the time zone, as with Docker, and the importing role stores another one.
Expected: the import keeps each setting, and lists the superuser-only one as a difference.
Former cause: server-defaults.sql reads only settings with the context 'user'. It omits a setting whose source is the
  database, although a DateStyle can be partial. It takes the file's value for a hidden one of the command line.
"""

import psycopg2
import pytest

from support.cluster import PASSWORD
from support.imports import DATABASE, Source, run_import

SETTINGS = {"datestyle": "ISO, DMY", "plpgsql.variable_conflict": "use_column"}
QUERIES = {"plpgsql.variable_conflict": "SELECT get_id(2)",
           "datestyle": "SELECT to_char(date '01.02.2030', 'YYYY-MM-DD')",
           "timezone": "SELECT (timestamptz '2030-06-15 20:00' AT TIME ZONE 'UTC')::text"}


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_more_server_defaults_are_lost(cluster):
    with Source(cluster, SETTINGS) as source:
        source.run_program("pg_ctl", "-D", source.directory, "-l", f"{source.directory}/server.log", "-w",
                           "-o", "-c timezone=Europe/Berlin", "restart")
        source.execute(f"""CREATE ROLE app LOGIN PASSWORD '{PASSWORD}';
            CREATE FUNCTION get_id(id int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN RETURN (SELECT id FROM (VALUES (1)) ids (id)); END $$""")
        source.execute(f"ALTER DATABASE {DATABASE} SET datestyle = 'ISO'; ALTER ROLE postgres SET timezone = 'UTC'")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        findings = " ".join(line.lower() for line in output.splitlines() if "differs:" in line)
        differences = []
        for name, query in QUERIES.items():
            [(expected,)] = source.execute(query, user="app")
            try:
                [(actual,)] = cluster.execute(query, user="app")
            except psycopg2.errors.AmbiguousColumn as error:
                actual = f"SQLSTATE {error.pgcode}"
            if actual != expected and not (name == "plpgsql.variable_conflict" and name in findings):
                differences.append(f"{name}: {expected} in the source, {actual} in the cluster")
        assert not differences, f"unlisted differences: {differences}"
