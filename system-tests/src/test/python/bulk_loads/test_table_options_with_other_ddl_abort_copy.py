"""DDL on one partition must not abort a COPY into its sibling.

Trigger: one transaction sets options of a partition and runs other DDL on it during that COPY.
Cause: DDL was certified for the whole tree."""

import pytest

from support.slow_copy import run_during_copy

OPTIONS = "ALTER TABLE p2 SET (fillfactor = 60)"


@pytest.mark.cluster(dispatchers=1)
def test_table_options_with_other_ddl_abort_copy(cluster):
    cluster.retry_transaction("""CREATE TABLE p (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (1000);
        CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (1000) TO (2000)""")
    cases = [
        [f"{OPTIONS}; COMMENT ON TABLE p2 IS 'x'"], [f"{OPTIONS}; REINDEX TABLE p2"],
        ["BEGIN", OPTIONS, "CREATE INDEX ON p2 (id)", "COMMIT"]]
    results = [run_during_copy(cluster, "p1", index * 100, case) for index, case in enumerate(cases)]
    assert set(results) == {"ok"}, str(results)
