"""`import` runs the functions of the source's schema as the superuser of its staging server.

Trigger: an ordinary role of the source owns a function in a CHECK constraint. Here it only fails if it runs as a superuser.

Cause: pg_restore and the import's own statements connect as that superuser.
"""

import pytest

from support.imports import Source, run_import
from support.known_issues import known_issue

SCHEMA = """
    CREATE FUNCTION check_role() RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
        IF current_user = '{role_name}' THEN RAISE 'the function runs as %', current_user; END IF;
        RETURN true;
    END $$;
    CREATE TABLE seats (id int CHECK (id > 0 AND check_role())); INSERT INTO seats VALUES (1);
    CREATE ROLE tenant; ALTER TABLE seats OWNER TO tenant; ALTER FUNCTION check_role OWNER TO tenant"""

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def check_import(cluster, role_name):
    with Source(cluster) as source:
        source.execute(SCHEMA.format(role_name=role_name))
        exit_code, output = run_import(cluster, source)
    assert exit_code == 0, output


@known_issue(".*the function runs as lazyrep_agent")
def test_function_does_not_run_as_superuser(cluster):
    check_import(cluster, "lazyrep_agent")


def test_control_with_other_role(cluster):
    check_import(cluster, "nobody")
