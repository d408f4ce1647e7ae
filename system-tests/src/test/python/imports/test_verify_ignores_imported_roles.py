"""`verify` finds replicas that differ in an imported role.

Trigger: `import` creates the role. One replica's copy then gets BYPASSRLS and another password on its own socket.
Expected: `verify` exits with 1, and names the role.
Former cause: the checksums omit every role without a row in assigned_role_keys, which an import did not write.
"""

import pytest

from support.imports import Source, run_import
from support.replicas import CREATE_ROLE, verify_changed_role


@pytest.mark.cluster(dispatchers=1)
def test_verify_ignores_imported_roles(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE sales (id int PRIMARY KEY)")
        source.execute(CREATE_ROLE)
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(f"import exited with {exit_code}: {output}")
        verify_changed_role(cluster)
