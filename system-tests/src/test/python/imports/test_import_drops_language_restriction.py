"""After an import, every role may use a language that the source has revoked from PUBLIC.

Cause: languages belong to the agent, so the import omits their privileges. Its check lists each restricted language.
"""

import pytest

from support.cluster import Cluster
from support.imports import Source, run_import
from support.known_issues import known_issue


@pytest.fixture(scope="module")
def imported_cluster():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute("""CREATE ROLE tenant; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;
            CREATE TYPE state AS ENUM ('free'); REVOKE USAGE ON TYPE state FROM PUBLIC""")
        exit_code, output = run_import(cluster, source)
        assert exit_code == 0, output
        yield cluster


@known_issue("the role may use the language")
def test_language_stays_restricted(imported_cluster):
    [(has_privilege,)] = imported_cluster.retry_transaction("SELECT has_language_privilege('tenant', 'plpgsql', 'USAGE')")
    assert not has_privilege, "the role may use the language"


def test_control_type_stays_restricted(imported_cluster):
    assert imported_cluster.retry_transaction("SELECT has_type_privilege('tenant', 'state', 'USAGE')") == [(False,)]
