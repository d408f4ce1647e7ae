"""The comparison of an import uses PostgreSQL's own hash function, or MD5 if that would differ between the servers."""

import pytest

from support.imports import Source


@pytest.mark.cluster(replicas=1, dispatchers=1)
@pytest.mark.parametrize("encoding, hash_name", [("UTF8", "checksum"), ("LATIN1", "md5")])
def test_import_checksums_in_any_encoding(cluster, encoding, hash_name):
    with Source(cluster, encoding=encoding) as source:
        source.execute("CREATE TABLE fans AS SELECT 'Zoë' AS name")
        output = cluster.run_command("import", "--from", source.uri).stdout
    assert f"equal      table public.fans: 1 rows, {hash_name} " in output
    assert cluster.retry_transaction("SELECT name FROM fans") == [("Zoë",)]
