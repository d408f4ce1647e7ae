"""Other accounts of a node's machine cannot read its files, which have all committed rows and the password verifiers.

Trigger: the nodes start under the usual umask 022, on new data directories or on those that have mode 0755.
"""

import os
import pathlib
import stat

import pytest

from support.cluster import Cluster
from support.nodes import get_data_directory, kill_nodes, start_nodes

ROW_VALUE = "4111-1111-1111-1111"
SECRETS = {"a row": ROW_VALUE.encode(), "a verifier": b"SCRAM-SHA-256$4096:"}


def is_readable_by_others(path, root):
    directories = [directory for directory in path.parents if directory.is_relative_to(root)]
    return all(directory.stat().st_mode & stat.S_IXOTH for directory in directories) and path.stat().st_mode & stat.S_IROTH


def list_exposed_files(cluster):
    """Returns the files of nodes that other accounts can read. It requires both secrets in the certifier's files."""
    root = pathlib.Path(cluster.directory)
    names = {name for path in (root / "data/certifier-1").rglob("*") if path.is_file()
             for name, value in SECRETS.items() if value in path.read_bytes()}
    if names != SECRETS.keys():
        raise RuntimeError(f"expected both secrets in the certifier's files, found {names}")
    paths = [pathlib.Path(directory, name) for top in ("data", "logs")
             for directory, _, names in os.walk(root / top) for name in names]
    return [str(path.relative_to(root)) for path in paths if is_readable_by_others(path, root)]


@pytest.mark.parametrize("umask", [0o022, pytest.param(0o077, id="control")])
def test_other_accounts_cannot_read_files(umask):
    previous_umask = os.umask(umask)
    try:
        with Cluster(replicas=1, dispatchers=1) as cluster:
            cluster.execute("CREATE ROLE tenant LOGIN PASSWORD 'tenant-password'")
            cluster.execute("CREATE TABLE cards (number text PRIMARY KEY)")
            cluster.execute("INSERT INTO cards VALUES (%s)", (ROW_VALUE,))
            assert not list_exposed_files(cluster), "other accounts can read files of a new cluster"

            kill_nodes(cluster, "certifier-1")
            os.chmod(get_data_directory(cluster, "certifier-1"), 0o777 & ~umask)
            start_nodes(cluster, "certifier-1")
            assert not list_exposed_files(cluster), "other accounts can read files of an existing directory"
    finally:
        os.umask(previous_umask)
